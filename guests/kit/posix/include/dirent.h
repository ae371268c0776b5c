#pragma once

#include <sys/cdefs.h>
#include <sys/types.h>

typedef struct folder DIR;

struct dirent {
    ino_t d_ino;
    char d_name[256];
};

__BEGIN_DECLS
DIR *opendir(const char *path);
struct dirent *readdir(DIR *folder);
int closedir(DIR *folder);
__END_DECLS
