/* File descriptors, and what they refer to. */
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>

#include "kernel.h"

enum { MOST_DESCRIPTORS = 16384 };

/* Anything that a descriptor can refer to begins with this. */
struct file {
    const struct file_operations *operations;
    unsigned references;
    /* The access mode, O_APPEND and O_NONBLOCK. */
    int flags;
    /* How long a call may wait, or 0 for no limit. */
    int64_t read_timeout, write_timeout;
    /* The entries of epoll sets that watch it. */
    struct watch *watches;
};

/* None of these waits: `read` and `write` give -EAGAIN instead. Their flags are those of `recv` and
 * `send`. Either is null if the file can never do it. */
struct file_operations {
    long (*read)(struct file *, void *bytes, size_t capacity, int flags);
    long (*write)(struct file *, const void *bytes, size_t length, int flags);
    /* Gives POLLIN, POLLOUT and so on. */
    unsigned (*poll)(struct file *);
    /* Frees the file, whose last reference is gone. */
    void (*close)(struct file *);
};

/* descriptors.c */
/* New descriptors are below this. */
extern int descriptor_limit;
/* A new file of `size` bytes, to which the caller has one reference. */
void *file_new(size_t size, const struct file_operations *operations, int flags);
void file_release(struct file *file);
/* What `poll` would say of the file may have changed. */
void file_changed(struct file *file);
/* NULL if `fd` is not open. */
struct file *file_of(int fd);
bool descriptors_are_used_up(void);
/* Hands the caller's reference to a new descriptor. `flags` may have O_CLOEXEC. */
long descriptor_open(struct file *file, int flags);
long descriptor_close(int fd);

/* transfers.c. These wait, unless the file or `flags` say not to. */
long file_read(struct file *file, void *bytes, size_t capacity, int flags);
long file_write(struct file *file, const void *bytes, size_t length, int flags);
long file_read_parts(struct file *file, const struct iovec *parts, int count, int flags);
long file_write_parts(struct file *file, const struct iovec *parts, int count, int flags);
/* When a call must end that begins now, and has this timeout of a file. */
int64_t deadline_of_timeout(int64_t timeout);

/* poll.c */
void poll_notify(void);

/* epoll.c */
void epoll_notify(struct file *file);
void epoll_forget(struct file *file);
