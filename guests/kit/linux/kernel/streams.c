#include "streams.h"

#include "threads.h"
#include "traffic.h"

enum {
    BUCKET_COUNT = 4096,
    PIPE_BYTES = 64 << 10,
    /* A program that writes this often with no wait is made to look whether its peer has gone. */
    MOST_UNCHECKED_WRITES = 16,
};

size_t send_window;
/* The streams that have a channel. */
static struct stream *buckets[BUCKET_COUNT];

static void for_each_channel(void (*visit)(struct stream *)) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++)
        for (struct stream *each = buckets[bucket]; each; each = each->next_in_bucket) visit(each);
}

/* How many bytes the next write may take. Any that the host's socket has no room for would be lost
 * with the recorder, though their write had succeeded. */
static size_t room_of(const struct stream *stream) {
    if (stream->peer) return buffer_length(&stream->peer->unread) < PIPE_BYTES ? PIPE_BYTES : 0;
    /* A pipe that is not full takes so much whole. */
    if (!stream->family && traffic_confirms_prints()) return stream->is_full ? 0 : PIPE_BUF;
    if (!stream->family || !send_window) return SIZE_MAX;
    size_t window = stream->window ?: 2 * send_window;
    return stream->unacknowledged < window ? MIN(window - stream->unacknowledged, send_window) : 0;
}

long stream_take_error(struct stream *stream) {
    int error = stream->error;
    stream->error = 0;
    return -error;
}

/* The error stays until a call returns it, which one that has moved some bytes does not. */
static long error_or(const struct stream *stream, int otherwise) {
    return stream->error ? -stream->error : -otherwise;
}

long stream_peek(struct stream *stream, void *bytes, size_t capacity, int flags, size_t skipped) {
    if (stream->state == CONNECTING || stream->type == SOCK_DGRAM) return -EAGAIN;
    if (stream->state != CONNECTED) return error_or(stream, ENOTCONN);
    if (flags & MSG_PEEK) unread_want(stream, skipped + capacity);
    size_t unread = buffer_length(&stream->unread);
    if (unread <= skipped) {
        if (!stream->input_has_ended) return -EAGAIN;
        return stream->error == EPIPE ? 0 : -stream->error;
    }
    size_t length = MIN(capacity, unread - skipped);
    bool discards = flags & MSG_TRUNC && stream->family != AF_UNIX;
    if (!discards) memcpy(bytes, stream->unread.bytes + stream->unread.start + skipped, length);
    return length;
}

static long read_stream(struct file *file, void *bytes, size_t capacity, int flags) {
    struct stream *stream = (struct stream *)file;
    long length = stream_peek(stream, bytes, capacity, flags, 0);
    if (length <= 0) return length;
    bool was_full = stream->peer && room_of(stream->peer) == 0;
    unread_take(stream, length);
    if (was_full) file_changed(&stream->peer->file);
    return length;
}

static bool is_due_for_a_look(struct stream *stream) {
    if (stream->intakes != traffic_intakes) stream->unchecked_writes = 0;
    stream->intakes = traffic_intakes;
    return stream->family && stream->channel != NO_CHANNEL &&
           ++stream->unchecked_writes > MOST_UNCHECKED_WRITES;
}

/* The recorder tries the write at once, and says how it went. */
static long print(struct stream *stream, const void *bytes, size_t length) {
    traffic_request("change print %u\n", stream->channel);
    contrail_send(bytes, length, stream->channel);
    return traffic_take_print_result(&stream->is_full);
}

static long write_stream(struct file *file, const void *bytes, size_t length, UNUSED int flags) {
    struct stream *stream = (struct stream *)file;
    if (stream->type == SOCK_DGRAM) return unsupported("UDP", ENETUNREACH);
    if (stream->state == CONNECTING) return -EAGAIN;
    if (is_due_for_a_look(stream)) traffic_poll_if_live();
    if (stream->state != CONNECTED || stream->output_has_ended) return error_or(stream, EPIPE);
    size_t room = room_of(stream);
    if (room == 0) return -EAGAIN;
    /* The room comes from the lengths of earlier writes, on which this one's must not depend. */
    if (length > room) length = __kit_untainted(room);
    if (stream->peer) {
        stream_deliver(stream->peer, bytes, length);
        return length;
    }
    unread_tell();
    if (!stream->family && traffic_confirms_prints()) return print(stream, bytes, length);
    contrail_send(bytes, length, stream->channel);
    stream->unacknowledged += length;
    return length;
}

enum { READABLE = POLLIN | POLLRDNORM, WRITABLE = POLLOUT | POLLWRNORM };

static unsigned poll_pipe(const struct stream *pipe) {
    if ((pipe->file.flags & O_ACCMODE) == O_RDONLY)
        return (buffer_length(&pipe->unread) > 0 ? READABLE : 0) |
               (pipe->input_has_ended ? POLLHUP : 0);
    return (room_of(pipe) > 0 ? WRITABLE : 0) | (pipe->output_has_ended ? POLLERR : 0);
}

static unsigned poll_stream(struct file *file) {
    struct stream *stream = (struct stream *)file;
    if (stream->type == SOCK_DGRAM) return WRITABLE;
    if (!stream->family && stream->channel == NO_CHANNEL) return poll_pipe(stream);
    switch (stream->state) {
    case UNCONNECTED: return WRITABLE | POLLHUP | (stream->error ? READABLE | POLLERR : 0);
    case LISTENING: return listener_is_ready(stream) ? READABLE : 0;
    case CONNECTING: return 0;
    case CONNECTED: break;
    }
    unsigned events = buffer_length(&stream->unread) > 0 ? READABLE : 0;
    if (stream->input_has_ended) events |= READABLE | POLLRDHUP | (stream->error ? POLLERR : 0);
    if (stream->output_has_ended || room_of(stream) > 0) events |= WRITABLE;
    if (stream->input_has_ended && stream->output_has_ended) events |= POLLHUP;
    return (file->flags & O_ACCMODE) == O_RDONLY ? events & ~WRITABLE : events;
}

/* Linux resets a connection in these cases. In any other it delivers all that was written. */
static bool ends_in_a_reset(const struct stream *stream) {
    return stream->family && (socket_resets_on_close(stream) ||
                              buffer_length(&stream->unread) > 0 || stream->origin == UNACCEPTED);
}

static void close_channel(struct stream *stream) {
    if (ends_in_a_reset(stream)) traffic_request("abort %u\n", stream->channel);
    traffic_request("close %u\n", stream->channel);
}

static void close_at_exit(struct stream *stream) {
    if (stream->family) close_channel(stream);
}

void exit_process(int code) {
    if (traffic_is_live) for_each_channel(close_at_exit);
    machine_exit(code);
}

static void close_stream(struct file *file) {
    struct stream *stream = (struct stream *)file;
    socket_withdraw(stream);
    if (stream->channel != NO_CHANNEL) {
        UNLINK(buckets[stream->channel % BUCKET_COUNT], stream, next_in_bucket);
        close_channel(stream);
    }
    if (stream->peer) {
        stream->peer->peer = NULL;
        if (ends_in_a_reset(stream)) stream_fail(stream->peer, ECONNRESET);
        stream->peer->output_has_ended = true;
        stream_end_input(stream->peer);
    }
    unread_free(stream);
    object_free(stream, sizeof *stream);
}

static const struct file_operations operations = {read_stream, write_stream, poll_stream,
                                                  close_stream};

struct stream *stream_new(int flags) {
    struct stream *stream = file_new(sizeof *stream, &operations, flags);
    stream->channel = NO_CHANNEL;
    return stream;
}

struct stream *stream_of(struct file *file) {
    return file->operations == &operations ? (struct stream *)file : NULL;
}

void stream_attach(struct stream *stream, uint32_t channel) {
    stream->state = CONNECTED;
    stream->channel = channel;
    stream->next_in_bucket = buckets[channel % BUCKET_COUNT];
    buckets[channel % BUCKET_COUNT] = stream;
}

struct stream *stream_on_channel(uint32_t channel) {
    struct stream *stream = buckets[channel % BUCKET_COUNT];
    while (stream && stream->channel != channel) stream = stream->next_in_bucket;
    return stream;
}

void streams_join(struct stream *one, struct stream *other) {
    one->state = other->state = CONNECTED;
    one->peer = other;
    other->peer = one;
}

long streams_open_pair(struct stream *one, struct stream *other, int fds[2], int flags) {
    streams_join(one, other);
    int first = descriptor_open(&one->file, flags), second = descriptor_open(&other->file, flags);
    if (second < 0) {
        descriptor_close(first);
        return second;
    }
    fds[0] = first;
    fds[1] = second;
    return 0;
}

void stream_deliver(struct stream *stream, const void *bytes, size_t length) {
    if (stream->input_has_ended) return;
    if (!unread_add(stream, bytes, length)) {
        if (stream->peer) stream_fail(stream->peer, ENOBUFS);
        else traffic_request("abort %u\n", stream->channel);
        stream_fail(stream, ENOBUFS);
    }
    file_changed(&stream->file);
}

void stream_end_input(struct stream *stream) {
    stream->input_has_ended = true;
    file_changed(&stream->file);
}

void stream_break(struct stream *stream, int error) {
    /* As on Linux, a reset after a clean end of the input is an error only for writes. */
    if (stream->family) stream->error = stream->input_has_ended ? EPIPE : error;
    else if (!stream->input_has_ended)
        stream->error = (stream->file.flags & O_ACCMODE) == O_RDONLY ? EIO : EPIPE;
    stream->output_has_ended = true;
    file_changed(&stream->file);
}

void stream_fail(struct stream *stream, int error) {
    if (stream->input_has_ended && stream->output_has_ended) return;
    stream_break(stream, error);
    stream_end_input(stream);
}

void streams_end_all_input(void) {
    for_each_channel(stream_end_input);
}

SYSCALL(pipe2, int fds[2], int flags) {
    if (flags & O_DIRECT) return unsupported("a pipe of packets", EINVAL);
    return streams_open_pair(stream_new(O_RDONLY | flags), stream_new(O_WRONLY | flags), fds,
                             flags);
}
