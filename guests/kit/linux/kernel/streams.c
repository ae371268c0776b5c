#include "streams.h"

#include "threads.h"
#include "traffic.h"

enum {
    BUCKET_COUNT = 4096,
    PIPE_BYTES = 64 << 10,
    /* A program that writes this often with no wait is made to look whether its peer has gone. */
    MOST_UNCHECKED_WRITES = 16,
    /* Standard output seldom loses its reader, and each look adds events to the recording. */
    MOST_UNCHECKED_PRINTS = 1024,
};

size_t send_window;
/* The streams that have a channel. */
static struct stream *buckets[BUCKET_COUNT];
/* The client for which the only thread waits. */
static struct stream *awaited_client;
static unsigned idle_waits, backend_calls;

static void for_each_channel(void (*visit)(struct stream *)) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++)
        for (struct stream *each = buckets[bucket]; each; each = each->next_in_bucket) visit(each);
}

static void cut_off(struct stream *stream) {
    if (stream->family) stream->output_has_ended = true;
}

/* How many bytes the next write may take. Any that the host's socket has no room for would be lost
 * with the recorder, though their write had succeeded. */
static size_t room_of(const struct stream *stream) {
    if (stream->peer) return buffer_length(&stream->peer->unread) < PIPE_BYTES ? PIPE_BYTES : 0;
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
        /* The stop may have cut a message. Many programs take an error for its end, and what they
         * make of it must reach nobody. */
        if (traffic_is_stopping && traffic_has_ended && stream->error && stream->is_unanswered)
            for_each_channel(cut_off);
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
    stream->is_unanswered = true;
    stream->waits_when_read = idle_waits;
    stream->calls_when_read = backend_calls;
    if (was_full) file_changed(&stream->peer->file);
    return length;
}

static bool could_stall_all_clients(const struct stream *stream, int flags) {
    return stream->origin == ACCEPTED && stream->channel != NO_CHANNEL && thread_count == 1 &&
           !(flags & MSG_DONTWAIT) && !stream->file.write_timeout;
}

void streams_note_idle(void) {
    idle_waits++;
}

/* A program that has fallen idle since a message, and has asked no backend, is done with it. */
static bool may_be_owed_a_reply(const struct stream *client) {
    return client->is_unanswered &&
           (client->waits_when_read == idle_waits || client->calls_when_read != backend_calls);
}

static bool another_client_waits(const struct stream *slow) {
    if (connections_mention_unaccepted()) return true;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++)
        for (struct stream *each = buckets[bucket]; each; each = each->next_in_bucket) {
            bool is_live = each != slow && each->origin == ACCEPTED && !each->output_has_ended;
            if (is_live && (may_be_owed_a_reply(each) || buffer_length(&each->unread) > 0))
                return true;
        }
    return false;
}

void streams_note_waiting_client(void) {
    if (awaited_client) file_changed(&awaited_client->file);
    awaited_client = NULL;
}

static bool is_due_for_a_look(struct stream *stream) {
    if (stream->intakes != traffic_intakes) stream->unchecked_writes = 0;
    stream->intakes = traffic_intakes;
    unsigned most = stream->family ? MOST_UNCHECKED_WRITES : MOST_UNCHECKED_PRINTS;
    return stream->channel != NO_CHANNEL && ++stream->unchecked_writes > most;
}

static long write_stream(struct file *file, const void *bytes, size_t length, int flags) {
    struct stream *stream = (struct stream *)file;
    if (stream->type == SOCK_DGRAM) return unsupported("UDP", ENETUNREACH);
    if (stream->state == CONNECTING) return -EAGAIN;
    bool may_stall = could_stall_all_clients(stream, flags) && room_of(stream) < length;
    if (may_stall || is_due_for_a_look(stream)) traffic_poll_if_live();
    if (may_stall && traffic_has_ended && stream->unacknowledged >= send_window) cut_off(stream);

    stream->is_held_back = true;
    if (stream->state != CONNECTED || stream->output_has_ended) return error_or(stream, EPIPE);
    /* The only thread waits for a client only while no other waits for it. Then the recorder gets
     * every byte, and does the waiting. It drops a client that goes on keeping others waiting. */
    bool must_go_on = may_stall && (traffic_has_ended || another_client_waits(stream));
    size_t room = must_go_on ? SIZE_MAX : room_of(stream);
    if (room == 0 && may_stall) awaited_client = stream;
    if (room == 0) return -EAGAIN;
    stream->is_held_back = length > room;
    stream->is_unanswered = false;
    if (stream->family && stream->origin != ACCEPTED) backend_calls++;
    stream->was_written_since_stop = traffic_is_stopping;
    /* The room comes from the lengths of earlier writes, on which this one's must not depend. */
    if (length > room) length = __kit_untainted(room);
    if (stream->peer) {
        stream_deliver(stream->peer, bytes, length);
    } else {
        unread_tell();
        contrail_send(bytes, length, stream->channel);
        stream->unacknowledged += length;
    }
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

/* Whether the recorder's stop has cut a reply short. A reset also drops what the host has not yet
 * delivered, which for a slow backend may be much that the program counts as passed on. */
static bool is_cut_short(const struct stream *stream) {
    return traffic_is_stopping && stream->is_held_back &&
           (stream->origin == ACCEPTED || stream->output_has_ended);
}

/* Linux resets a connection in all of these cases but the last. */
static bool ends_in_a_reset(const struct stream *stream) {
    return stream->family &&
           (socket_resets_on_close(stream) || buffer_length(&stream->unread) > 0 ||
            stream->origin == UNACCEPTED || is_cut_short(stream));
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
    if (awaited_client == stream) awaited_client = NULL;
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
    if (stream->origin == ACCEPTED && stream != awaited_client) streams_note_waiting_client();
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

/* The end of a traffic file is that of every input. But after a stop, more may have been coming. */
static void end_with_the_traffic(struct stream *stream) {
    bool is_open = !stream->input_has_ended && (stream->file.flags & O_ACCMODE) != O_WRONLY;
    if (traffic_is_stopping && is_open) stream->error = stream->family ? ECONNRESET : EIO;
    stream_end_input(stream);
}

void streams_end_all_input(void) {
    for_each_channel(end_with_the_traffic);
}

static void note_cut_short(struct stream *stream) {
    stream->is_held_back |= stream->was_written_since_stop;
}

void streams_note_cut_short(void) {
    for_each_channel(note_cut_short);
}

SYSCALL(pipe2, int fds[2], int flags) {
    if (flags & O_DIRECT) return unsupported("a pipe of packets", EINVAL);
    return streams_open_pair(stream_new(O_RDONLY | flags), stream_new(O_WRONLY | flags), fds,
                             flags);
}
