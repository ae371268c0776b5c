#pragma once
#pragma GCC system_header

#include_next <stdio.h>
#include <sys/types.h>

/* Those of POSIX that the C library lacks. */
#if __POSIX_VISIBLE >= 200809
__BEGIN_DECLS
ssize_t getdelim(char **line, size_t *capacity, int delimiter, FILE *file);
ssize_t getline(char **line, size_t *capacity, FILE *file);
int dprintf(int fd, const char *format, ...);
__END_DECLS
#endif
