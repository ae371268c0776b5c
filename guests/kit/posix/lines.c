/* What POSIX adds to <stdio.h> and the C library lacks. They are weak, as those of process.c are. */
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

__attribute__((weak)) ssize_t getdelim(char **line, size_t *capacity, int delimiter, FILE *file) {
    size_t length = 0;
    for (int byte; (byte = getc(file)) != EOF;) {
        if (!*line || length + 2 > *capacity) {
            char *larger = realloc(*line, 2 * length + 64);
            if (!larger) return -1;
            *line = larger;
            *capacity = 2 * length + 64;
        }
        (*line)[length++] = byte;
        (*line)[length] = '\0';
        if (byte == delimiter) break;
    }
    return length ? (ssize_t)length : -1;
}

__attribute__((weak)) ssize_t getline(char **line, size_t *capacity, FILE *file) {
    return getdelim(line, capacity, '\n', file);
}

__attribute__((weak)) int dprintf(int fd, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    char *text;
    int length = vasprintf(&text, format, arguments);
    va_end(arguments);
    if (length < 0) return -1;
    length = write(fd, text, length);
    free(text);
    return length;
}
