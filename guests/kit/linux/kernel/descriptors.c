#include "descriptors.h"

#include <sys/ioctl.h>

#include "memory.h"
#include "streams.h"
#include "threads.h"

enum { CHANGEABLE_FLAGS = O_APPEND | O_NONBLOCK };

int descriptor_limit = MOST_DESCRIPTORS;
static struct file *files[MOST_DESCRIPTORS];
/* A guest cannot exec, so this is only remembered. */
static bool closes_on_exec[MOST_DESCRIPTORS];
/* Every descriptor below this is open. */
static int lowest_free;

void *file_new(size_t size, const struct file_operations *operations, int flags) {
    struct file *file = object_new(size);
    file->operations = operations;
    file->references = 1;
    file->flags = flags & (O_ACCMODE | O_SYNC | CHANGEABLE_FLAGS);
    return file;
}

void file_release(struct file *file) {
    if (--file->references > 0) return;
    epoll_forget(file);
    file->operations->close(file);
}

void file_changed(struct file *file) {
    threads_wake(file, INT_MAX);
    poll_notify();
    epoll_notify(file);
}

struct file *file_of(int fd) {
    return (unsigned)fd < MOST_DESCRIPTORS ? files[fd] : NULL;
}

static int free_from(int least) {
    while (file_of(lowest_free)) lowest_free++;
    int fd = MAX(least, lowest_free);
    while (file_of(fd)) fd++;
    return fd;
}

bool descriptors_are_used_up(void) {
    return free_from(0) >= descriptor_limit;
}

static long open_from(int least, struct file *file, int flags) {
    int fd = free_from(least);
    if (fd >= descriptor_limit) {
        file_release(file);
        return -EMFILE;
    }
    files[fd] = file;
    closes_on_exec[fd] = flags & O_CLOEXEC;
    return fd;
}

long descriptor_open(struct file *file, int flags) {
    return open_from(0, file, flags);
}

static long duplicate(int fd, int least, int flags) {
    if (!file_of(fd)) return -EBADF;
    files[fd]->references++;
    return open_from(least, files[fd], flags);
}

long descriptor_close(int fd) {
    struct file *file = file_of(fd);
    if (!file) return -EBADF;
    files[fd] = NULL;
    lowest_free = MIN(lowest_free, fd);
    file_release(file);
    return 0;
}

SYSCALL(close, int fd) {
    return descriptor_close(fd);
}

SYSCALL(dup, int fd) {
    return duplicate(fd, 0, 0);
}

SYSCALL(dup3, int fd, int copy, int flags) {
    if (fd == copy) return -EINVAL;
    if (!file_of(fd) || copy < 0 || copy >= descriptor_limit) return -EBADF;
    descriptor_close(copy);
    return duplicate(fd, copy, flags);
}

SYSCALL(fcntl64, int fd, int command, long argument) {
    struct file *file = file_of(fd);
    if (!file) return -EBADF;
    switch (command) {
    case F_DUPFD: return duplicate(fd, argument, 0);
    case F_DUPFD_CLOEXEC: return duplicate(fd, argument, O_CLOEXEC);
    case F_GETFD: return closes_on_exec[fd];
    case F_SETFD: closes_on_exec[fd] = argument & FD_CLOEXEC; return 0;
    case F_GETFL: return file->flags;
    case F_SETFL:
        if (argument & O_ASYNC) return unsupported("O_ASYNC", EINVAL);
        file->flags = (file->flags & ~CHANGEABLE_FLAGS) | (argument & CHANGEABLE_FLAGS);
        return 0;
    /* There is no other process to hold a lock. */
    case F_GETLK: ((struct flock *)argument)->l_type = F_UNLCK; return 0;
    case F_SETLK:
    case F_SETLKW: return 0;
    default: return unsupported("this command of fcntl", EINVAL);
    }
}

SYSCALL(ioctl, int fd, int request, int *argument) {
    struct file *file = file_of(fd);
    if (!file) return -EBADF;
    switch (request) {
    case FIONBIO:
        file->flags = (file->flags & ~O_NONBLOCK) | (*argument ? O_NONBLOCK : 0);
        return 0;
    case FIOCLEX:
    case FIONCLEX: closes_on_exec[fd] = request == FIOCLEX; return 0;
    case FIONREAD:
        if (!stream_of(file)) return unsupported("FIONREAD of a file", ENOTTY);
        *argument = buffer_length(&stream_of(file)->unread);
        return 0;
    /* By these a program asks whether it has a terminal. */
    case TCGETS:
    case TIOCGPGRP:
    case TIOCGWINSZ: return -ENOTTY;
    default: return unsupported("this request of ioctl", ENOTTY);
    }
}
