/* Reading, writing, closing and polling descriptors. */
#include "descriptors.h"

#include <contrail.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/select.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static struct descriptor table[FD_SETSIZE] = {
    [STDIN_FILENO] = {.kind = INPUT, .stream = &kit_standard_input},
    [STDOUT_FILENO] = {.kind = OUTPUT},
    [STDERR_FILENO] = {.kind = OUTPUT},
};

struct descriptor *kit_served_listener;

int kit_fail(int error) {
    errno = error;
    return -1;
}

static bool is_open(int fd) {
    return fd >= 0 && fd < FD_SETSIZE && table[fd].kind != CLOSED;
}

struct descriptor *kit_descriptor(int fd) {
    if (is_open(fd)) return &table[fd];
    errno = EBADF;
    return NULL;
}

int kit_open(struct descriptor descriptor) {
    for (int fd = 0; fd < FD_SETSIZE; fd++) {
        if (table[fd].kind != CLOSED) continue;
        table[fd] = descriptor;
        return fd;
    }
    return kit_fail(EMFILE);
}

int close(int fd) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    struct stream *stream = descriptor->stream;
    if (descriptor == kit_served_listener) kit_served_listener = NULL;
    if (descriptor->kind == CONNECTION) kit_close_connection(stream);
    if (descriptor->kind == PIPE_READER || descriptor->kind == PIPE_WRITER) {
        *(descriptor->kind == PIPE_READER ? &stream->is_broken : &stream->has_ended) = true;
        if (stream->is_broken && stream->has_ended) {
            free(stream->buffer);
            free(stream);
        }
    }
    *descriptor = (struct descriptor){.kind = CLOSED};
    return 0;
}

int pipe(int fds[2]) {
    struct stream *stream = calloc(1, sizeof *stream);
    if (!stream) return -1;
    stream->channel = NO_CHANNEL;
    fds[0] = kit_open((struct descriptor){.kind = PIPE_READER, .stream = stream});
    fds[1] = kit_open((struct descriptor){.kind = PIPE_WRITER, .stream = stream});
    if (fds[1] >= 0) return 0;
    if (fds[0] >= 0) table[fds[0]] = (struct descriptor){.kind = CLOSED};
    free(stream);
    return -1;
}

static bool has_input(const struct descriptor *descriptor) {
    return descriptor->stream && descriptor->kind != PIPE_WRITER;
}

/* A write never blocks the program's loop: the recorder takes all of its bytes. */
static bool has_output(const struct descriptor *descriptor) {
    enum kind kind = descriptor->kind;
    return kind == OUTPUT || kind == PIPE_WRITER || kind == CONNECTION;
}

static bool is_readable(void *context) {
    struct descriptor *descriptor = context;
    if (descriptor == kit_served_listener) return kit_next_connection();
    return has_input(descriptor) && stream_is_readable(descriptor->stream);
}

int kit_wait_readable(struct descriptor *descriptor, bool is_nonblocking) {
    if (!is_nonblocking) return kit_wait(is_readable, descriptor, FOREVER) < 0 ? -1 : 0;
    if (!is_readable(descriptor)) kit_receive_now_and_then();
    return is_readable(descriptor) ? 0 : kit_fail(EAGAIN);
}

ssize_t recv(int fd, void *bytes, size_t capacity, int flags) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    if (!has_input(descriptor)) return kit_fail(descriptor->kind >= SOCKET ? ENOTCONN : EBADF);
    bool is_nonblocking = descriptor->is_nonblocking || flags & MSG_DONTWAIT;
    bool wants_all = flags & MSG_WAITALL && !(flags & MSG_PEEK);
    size_t done = 0;
    while (done < capacity) {
        if (kit_wait_readable(descriptor, is_nonblocking) < 0) return done ? (ssize_t)done : -1;
        size_t taken =
            kit_take(descriptor->stream, (char *)bytes + done, capacity - done, flags & MSG_PEEK);
        done += taken;
        if (taken == 0 || !wants_all) break;
    }
    return done;
}

ssize_t send(int fd, const void *bytes, size_t length, int flags) {
    (void)flags;
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    if (!has_output(descriptor)) return kit_fail(descriptor->kind >= SOCKET ? ENOTCONN : EBADF);
    struct stream *stream = descriptor->stream;
    if (stream && stream->is_broken) return kit_fail(EPIPE);
    if (descriptor->kind == PIPE_WRITER) kit_append(stream, bytes, length);
    else contrail_send(bytes, length, stream ? stream->channel : (uint32_t)fd);
    return length;
}

ssize_t read(int fd, void *bytes, size_t capacity) {
    return recv(fd, bytes, capacity, 0);
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return send(fd, bytes, length, 0);
}

ssize_t readv(int fd, const struct iovec *parts, int count) {
    ssize_t done = 0;
    for (int i = 0; i < count; i++) {
        ssize_t length = recv(fd, parts[i].iov_base, parts[i].iov_len, done ? MSG_DONTWAIT : 0);
        if (length < 0) return done ? done : -1;
        done += length;
        if ((size_t)length < parts[i].iov_len) break;
    }
    return done;
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    ssize_t done = 0;
    for (int i = 0; i < count; i++) {
        if (write(fd, parts[i].iov_base, parts[i].iov_len) < 0) return -1;
        done += parts[i].iov_len;
    }
    return done;
}

int fcntl(int fd, int command, ...) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    if (command == F_GETFD || command == F_SETFD) return 0;
    if (command == F_GETFL) return O_RDWR | (descriptor->is_nonblocking ? O_NONBLOCK : 0);
    if (command != F_SETFL) return kit_fail(EINVAL);
    va_list arguments;
    va_start(arguments, command);
    descriptor->is_nonblocking = va_arg(arguments, int) & O_NONBLOCK;
    va_end(arguments);
    return 0;
}

int ioctl(int fd, unsigned long request, ...) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    if (request != FIONBIO && request != FIONREAD) return kit_fail(ENOTTY);
    va_list arguments;
    va_start(arguments, request);
    int *value = va_arg(arguments, int *);
    va_end(arguments);
    struct stream *stream = descriptor->stream;
    if (request == FIONBIO) descriptor->is_nonblocking = *value;
    else *value = has_input(descriptor) ? stream->end - stream->start : 0;
    return 0;
}

int fstat(int fd, struct stat *status) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor) return -1;
    *status = (struct stat){.st_mode = descriptor->kind >= SOCKET ? S_IFSOCK : S_IFIFO};
    return 0;
}

struct poll_set {
    struct pollfd *entries;
    nfds_t count;
    int ready;
};

static short events_of(struct pollfd entry) {
    if (entry.fd < 0) return 0;
    if (!is_open(entry.fd)) return POLLNVAL;
    struct descriptor *descriptor = &table[entry.fd];
    struct stream *stream = descriptor->stream;
    short events = (is_readable(descriptor) ? POLLIN : 0) | (has_output(descriptor) ? POLLOUT : 0);
    bool has_hung_up = stream && stream->has_ended && stream->is_broken;
    return (events & entry.events) | (has_hung_up ? POLLHUP : 0);
}

static bool any_is_ready(void *context) {
    struct poll_set *set = context;
    set->ready = 0;
    for (struct pollfd *entry = set->entries; entry < set->entries + set->count; entry++) {
        entry->revents = events_of(*entry);
        set->ready += entry->revents != 0;
    }
    return set->ready > 0;
}

static int poll_for(struct pollfd *entries, nfds_t count, int64_t timeout) {
    struct poll_set set = {entries, count, 0};
    kit_receive_now_and_then();
    return kit_wait(any_is_ready, &set, timeout) < 0 ? -1 : set.ready;
}

int poll(struct pollfd *entries, nfds_t count, int milliseconds) {
    return poll_for(entries, count, milliseconds < 0 ? FOREVER : milliseconds * 1000000LL);
}

int select(int limit, fd_set *readers, fd_set *writers, fd_set *failed, struct timeval *timeout) {
    if (limit < 0 || limit > FD_SETSIZE) return kit_fail(EINVAL);
    if (timeout && (timeout->tv_sec < 0 || timeout->tv_usec < 0)) return kit_fail(EINVAL);
    struct pollfd entries[FD_SETSIZE];
    nfds_t count = 0;
    for (int fd = 0; fd < limit; fd++) {
        short events = (readers && FD_ISSET(fd, readers) ? POLLIN : 0) |
                       (writers && FD_ISSET(fd, writers) ? POLLOUT : 0);
        if (events && !is_open(fd)) return kit_fail(EBADF);
        if (events) entries[count++] = (struct pollfd){fd, events, 0};
    }
    int64_t span = timeout ? (timeout->tv_sec * 1000000LL + timeout->tv_usec) * 1000 : FOREVER;
    if (poll_for(entries, count, span) < 0) return -1;
    int ready = 0;
    for (int fd = 0; failed && fd < limit; fd++) FD_CLR(fd, failed);
    for (struct pollfd *entry = entries; entry < entries + count; entry++) {
        if (entry->revents & POLLIN) ready++;
        else if (readers) FD_CLR(entry->fd, readers);
        if (entry->revents & POLLOUT) ready++;
        else if (writers) FD_CLR(entry->fd, writers);
    }
    return ready;
}

static int get(FILE *file) {
    (void)file;
    /* A prompt has no newline, and must be seen before the program waits for its answer. */
    if (!stream_is_readable(&kit_standard_input)) fflush(stdout);
    unsigned char byte;
    ssize_t length = read(STDIN_FILENO, &byte, 1);
    return length == 1 ? byte : length == 0 ? _FDEV_EOF : _FDEV_ERR;
}

static FILE input = FDEV_SETUP_STREAM(NULL, get, NULL, _FDEV_SETUP_READ);
FILE *const stdin = &input;

/* The C library knows the descriptor only of a file that `fdopen` made. */
int __real_fileno(FILE *file);
int __wrap_fileno(FILE *file) {
    return file == stdin ? 0 : file == stdout ? 1 : file == stderr ? 2 : __real_fileno(file);
}
