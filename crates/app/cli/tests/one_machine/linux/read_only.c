/* Tries every way to change a file. linux.rs makes the files, and declares the scratch paths. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#define FAILS(call, error) assert((long)(call) == -1 && errno == (error))
#define REFUSED(call) FAILS(call, EROFS)

static void check_read_only_paths(void) {
    int changes[] = {O_WRONLY, O_RDWR, O_WRONLY | O_APPEND, O_RDONLY | O_TRUNC, O_RDWR | O_CREAT};
    for (int i = 0; i < 5; i++) REFUSED(open("given/orders", changes[i], 0600));
    REFUSED(creat("given/new", 0600));
    REFUSED(open("given/new", O_RDONLY | O_CREAT, 0600));
    REFUSED(creat("/no/such/folder/file", 0600));
    REFUSED(creat("/tmp/../new", 0600));
    REFUSED(creat("cache/../new", 0600));
    REFUSED(creat("cache2", 0600));
    REFUSED(creat("/run/shop/pid2", 0600));
    REFUSED(truncate("given/orders", 0));
    REFUSED(unlink("given/orders"));
    REFUSED(rmdir("given/empty"));
    REFUSED(mkdir("given/new", 0700));
    FAILS(mkdir("given/empty", 0700), EEXIST);
    REFUSED(rename("given/orders", "/tmp/orders"));
    assert(close(creat("/tmp/draft", 0600)) == 0);
    REFUSED(rename("/tmp/draft", "given/orders"));
    REFUSED(rename("/tmp/draft", "given/moved"));
    FAILS(link("/tmp/draft", "given/new"), ENOSYS);
    FAILS(symlink("/tmp/draft", "given/new"), ENOSYS);
    REFUSED(chmod("given/orders", 0600));
    REFUSED(utimensat(AT_FDCWD, "given/orders", NULL, 0));
    REFUSED(access("given", W_OK));

    int orders = open("given/orders", O_RDONLY | O_CREAT, 0600);
    FAILS(write(orders, "new", 3), EBADF);
    FAILS(pwrite(orders, "new", 3, 0), EBADF);
    assert(ftruncate(orders, 0) < 0 && fallocate(orders, 0, 0, 9) < 0);
    FAILS(mmap(NULL, 4, PROT_WRITE, MAP_SHARED, orders, 0), EACCES);
    void *shared = mmap(NULL, 4, PROT_READ, MAP_SHARED, orders, 0);
    FAILS(mprotect(shared, 4, PROT_READ | PROT_WRITE), EACCES);
    assert(mmap(shared, 4, PROT_READ, MAP_PRIVATE | MAP_FIXED, orders, 0) == shared);
    assert(mprotect(shared, 4, PROT_READ | PROT_WRITE) == 0);
    int only_a_path = open("given/orders", O_PATH);
    assert(only_a_path >= 0 && ftruncate(only_a_path, 0) < 0);
    FAILS(write(only_a_path, "new", 3), EBADF);
    FAILS(sendfile(orders, orders, NULL, 1), EBADF);
    char text[9] = "";
    assert(read(orders, text, 8) == 4 && strcmp(text, "old\n") == 0);
    FAILS(access("/no", F_OK), ENOENT);
}

static void check_scratch_paths(void) {
    assert(chdir("cache") == 0 && chdir("..") == 0 && access("/var/shop", W_OK) == 0);
    const char *paths[] = {"given/log", "cache/a/b", "/run/shop/pid", "/var/shop/a", "/tmp/a/b"};
    for (int i = 0; i < 5; i++) {
        assert(write(open(paths[i], O_WRONLY | O_CREAT | O_APPEND, 0600), "new", 3) == 3);
        assert(rename(paths[i], "/tmp/away") == 0 && rename("/tmp/away", paths[i]) == 0);
        assert(unlink(paths[i]) == 0 && mkdir(paths[i], 0700) == 0);
    }
    assert(write(fileno(tmpfile()), "new", 3) == 3);
    assert(write(open("/dev/null", O_WRONLY | O_TRUNC), "new", 3) == 3);
}

int main(void) {
    check_read_only_paths();
    check_scratch_paths();
    puts("all is well");
}
