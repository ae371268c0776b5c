/* Reading and writing any kind of file, and waiting until that is possible. */
#include <sys/socket.h>

#include "streams.h"
#include "threads.h"

/* The parts of one `writev` become one output, up to this size. */
enum { GATHERED_BYTES = 64 << 10 };

/* A call that may have to wait for its file. */
struct transfer {
    struct file *file;
    int flags;
    int64_t timeout;
    /* 0 until the first wait, so that a call that need not wait reads no clock. */
    int64_t deadline;
    size_t done;
};

int64_t deadline_of_timeout(int64_t timeout) {
    return timeout ? clock_after(timeout) : NEVER;
}

static struct transfer begin(struct file *file, int flags, int64_t timeout) {
    /* Another thread may close the descriptor meanwhile. */
    file->references++;
    if (file->flags & O_NONBLOCK) flags |= MSG_DONTWAIT;
    return (struct transfer){.file = file, .flags = flags, .timeout = timeout};
}

static long await_change(struct transfer *transfer) {
    if (transfer->flags & MSG_DONTWAIT) {
        thread_note_busy();
        return -EAGAIN;
    }
    if (!transfer->deadline) transfer->deadline = deadline_of_timeout(transfer->timeout);
    long result = thread_wait_restartably(transfer->file, transfer->deadline);
    return result == -ETIMEDOUT ? -EAGAIN : result;
}

static long finish(struct transfer *transfer, long last_result) {
    struct stream *stream = stream_of(transfer->file);
    if (stream && !transfer->done && last_result == -stream->error) stream_take_error(stream);
    file_release(transfer->file);
    return transfer->done ? (long)transfer->done : last_result;
}

long file_read_parts(struct file *file, const struct iovec *parts, int count, int flags) {
    if (!file || (file->flags & O_ACCMODE) == O_WRONLY) return -EBADF;
    if (!file->operations->read) return -EINVAL;
    if (flags & MSG_OOB) return unsupported("MSG_OOB", EINVAL);
    if (flags & MSG_ERRQUEUE) return -EAGAIN;
    struct transfer transfer = begin(file, flags, file->read_timeout);
    long result = 0;
    for (size_t offset = 0; count > 0;) {
        if (offset == parts->iov_len) {
            parts++, count--, offset = 0;
            continue;
        }
        char *bytes = (char *)parts->iov_base + offset;
        size_t capacity = parts->iov_len - offset;
        /* Only a socket is read with flags. */
        result = flags & MSG_PEEK
                     ? stream_peek(stream_of(file), bytes, capacity, flags, transfer.done)
                     : file->operations->read(file, bytes, capacity, transfer.flags);
        if (result > 0) {
            transfer.done += result;
            offset += result;
            if (offset < parts->iov_len && !(flags & MSG_WAITALL)) break;
        } else if (result != -EAGAIN || (transfer.done && !(flags & MSG_WAITALL)) ||
                   (result = await_change(&transfer)) < 0) {
            break;
        }
    }
    return finish(&transfer, result);
}

/* The next bytes to write, which begin at `offset` in the first part. They last until a wait. */
static struct iovec gather(const struct iovec *parts, int count, size_t offset) {
    static char gathered[GATHERED_BYTES];
    struct iovec first = {(char *)parts->iov_base + offset, parts->iov_len - offset};
    if (count == 1 || first.iov_len >= sizeof gathered) return first;
    size_t length = 0;
    for (; count > 0 && length < sizeof gathered; parts++, count--, offset = 0) {
        size_t taken = MIN(parts->iov_len - offset, sizeof gathered - length);
        memcpy(gathered + length, (char *)parts->iov_base + offset, taken);
        length += taken;
    }
    return (struct iovec){gathered, length};
}

long file_write_parts(struct file *file, const struct iovec *parts, int count, int flags) {
    if (!file || (file->flags & O_ACCMODE) == O_RDONLY) return -EBADF;
    if (!file->operations->write) return -EINVAL;
    if (flags & MSG_OOB) return unsupported("MSG_OOB", EOPNOTSUPP);
    if (flags & MSG_FASTOPEN) return unsupported("MSG_FASTOPEN", EOPNOTSUPP);
    struct transfer transfer = begin(file, flags, file->write_timeout);
    long result = 0;
    for (size_t offset = 0; count > 0;) {
        if (offset >= parts->iov_len) {
            offset -= parts->iov_len, parts++, count--;
            continue;
        }
        struct iovec next = gather(parts, count, offset);
        result = file->operations->write(file, next.iov_base, next.iov_len, transfer.flags);
        if (result > 0) {
            transfer.done += result;
            offset += result;
        } else if (result != -EAGAIN || (result = await_change(&transfer)) < 0) {
            break;
        }
    }
    return finish(&transfer, result);
}

long file_read(struct file *file, void *bytes, size_t capacity, int flags) {
    return file_read_parts(file, &(struct iovec){bytes, capacity}, 1, flags);
}

long file_write(struct file *file, const void *bytes, size_t length, int flags) {
    return file_write_parts(file, &(struct iovec){(void *)bytes, length}, 1, flags);
}

SYSCALL(read, int fd, void *bytes, size_t capacity) {
    return file_read(file_of(fd), bytes, capacity, 0);
}

SYSCALL(write, int fd, const void *bytes, size_t length) {
    return file_write(file_of(fd), bytes, length, 0);
}

SYSCALL(readv, int fd, const struct iovec *parts, int count) {
    return file_read_parts(file_of(fd), parts, count, 0);
}

SYSCALL(writev, int fd, const struct iovec *parts, int count) {
    return file_write_parts(file_of(fd), parts, count, 0);
}
