/* The bytes that have come for a stream, and that the program has not read.
 *
 * They take the program's memory, so a channel is paused, and TCP holds its sender back, once it
 * has enough of them or all channels together have. A stream with none is never paused for that, so
 * no stream waits for another to be read. */
#include "streams.h"
#include "traffic.h"

enum {
    /* A channel is paused above the first count of unread bytes, and resumed below the second. */
    PAUSE_ABOVE = 256 << 10,
    RESUME_BELOW = 64 << 10,
    /* While all buffers together take more, each channel is paused after one message. */
    MOST_HELD_BYTES = 32 << 20,
};

static size_t held_bytes;
static struct stream *with_news;

static size_t held_by(const struct stream *stream) {
    bool counts = stream->channel != NO_CHANNEL && buffer_length(&stream->unread) > 0;
    return counts ? stream->unread.capacity : 0;
}

void stream_set_paused(struct stream *stream, bool is_paused) {
    if (stream->is_paused == is_paused || stream->channel == NO_CHANNEL) return;
    stream->is_paused = is_paused;
    traffic_request("%s %u\n", is_paused ? "pause" : "resume", stream->channel);
}

static void note_change(struct stream *stream) {
    bool has_host_socket = traffic_is_live && stream->family && stream->channel != NO_CHANNEL;
    if (!has_host_socket || stream->has_news_of_unread) return;
    stream->has_news_of_unread = true;
    stream->next_with_news = with_news;
    with_news = stream;
}

void unread_tell(void) {
    for (struct stream *stream; (stream = with_news); with_news = stream->next_with_news) {
        bool has_unread = buffer_length(&stream->unread) > 0;
        if (has_unread != stream->is_said_to_have_unread)
            traffic_request("option %u unread %d\n", stream->channel, has_unread);
        stream->is_said_to_have_unread = has_unread;
        stream->has_news_of_unread = false;
    }
}

bool unread_add(struct stream *stream, const void *bytes, size_t length) {
    size_t held_before = held_by(stream);
    if (!buffer_reserve(&stream->unread, length)) return false;
    buffer_append(&stream->unread, bytes, length);
    note_change(stream);
    held_bytes += held_by(stream) - held_before;
    if (buffer_length(&stream->unread) > PAUSE_ABOVE || held_bytes > MOST_HELD_BYTES)
        stream_set_paused(stream, true);
    return true;
}

void unread_take(struct stream *stream, size_t length) {
    held_bytes -= held_by(stream);
    /* The program may have the length from an input, and later counts must not depend on that. */
    if (length < buffer_length(&stream->unread)) stream->unread.start += __kit_untainted(length);
    else if (stream->unread.capacity > PAGE_BYTES) buffer_free(&stream->unread);
    else stream->unread.start = stream->unread.end = 0;
    held_bytes += held_by(stream);
    note_change(stream);
    /* If the program were to end now, a needless reset would drop what it has written. */
    if (stream->is_said_to_have_unread && buffer_length(&stream->unread) == 0) unread_tell();
    unread_want(stream, held_bytes > MOST_HELD_BYTES ? 1 : RESUME_BELOW);
}

void unread_want(struct stream *stream, size_t length) {
    if (buffer_length(&stream->unread) < length) stream_set_paused(stream, false);
}

void unread_free(struct stream *stream) {
    if (stream->has_news_of_unread) UNLINK(with_news, stream, next_with_news);
    held_bytes -= held_by(stream);
    buffer_free(&stream->unread);
}
