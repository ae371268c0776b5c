/* Changes the writable folder `data` in every way, and checks what it is told. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void expect(const char *path, const char *text) {
    char bytes[99] = {0};
    int fd = open(path, O_RDONLY);
    assert(read(fd, bytes, sizeof bytes) >= 0 && strcmp(bytes, text) == 0);
    close(fd);
}

static int put(const char *path, int flags, const char *text) {
    int fd = open(path, O_WRONLY | O_CREAT | flags, 0640);
    assert(write(fd, text, strlen(text)) == (ssize_t)strlen(text));
    return fd;
}

int main(void) {
    assert(fsync(put("data/log", O_APPEND, "new\n")) == 0);
    put("journal", O_APPEND | O_SYNC, "second\n");
    assert(pwrite(put("data/cut", O_TRUNC, "abcdef"), "X", 1, 1) == 1);
    assert(truncate("data/cut", 3) == 0 && chmod("data/cut", 04750) == 0);
    assert(utimensat(AT_FDCWD, "data/cut", (struct timespec[]){{7, 0}, {7, 0}}, 0) == 0);

    /* A file is read only after its folder has moved, and another has taken its name. */
    assert(rename("data/old", "data/moved folder") == 0 && mkdir("data/old", 0777) == 0);
    put("data/old/unread", 0, "impostor");
    expect("data/moved folder/unread", "unread\n");

    int replaced = put("data/state", 0, "old state"), draft = put("data/draft", 0, "new ");
    assert(rename("data/draft", "data/state") == 0);
    assert(write(draft, "state", 5) == 5 && write(replaced, "lost", 4) == 4);
    int deleted = put("data/gone", 0, "gone");
    assert(unlink("data/gone") == 0 && write(deleted, "!", 1) == 1 && fsync(deleted) == 0);
    assert(rmdir("data/empty") == 0 && fsync(open("data", O_RDONLY)) == 0);
    sync();

    put("/tmp/own", 0, "scratch");
    assert(rename("/tmp/own", "data/own") < 0 && errno == EXDEV);
    assert(rename("data/log", "/tmp/log") < 0 && errno == EXDEV);
    assert(unlink("journal") < 0 && errno == EBUSY);
    assert(creat("data/none/file", 0600) < 0 && errno == ENOENT);
    assert(creat("data/two\nlines", 0600) < 0 && errno == EINVAL);
    assert(creat("data/../beside", 0600) < 0 && errno == EROFS);
    /* The guest is not shown these links, and the host's disk has the last word. */
    assert(creat("data/link", 0600) < 0 && errno == EEXIST);
    assert(mkdir("data/way", 0700) < 0 && errno == EEXIST);
    assert(access("data/link", F_OK) < 0);
    puts("all is well");
}
