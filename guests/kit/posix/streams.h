/* Streams of bytes that come in, and the one place where a program waits for them.
 *
 * The machine gives a guest one queue of messages. This layer sorts those messages into a buffer
 * for each channel, and obeys the notices of the control channel: see "The control channel" in
 * ../README.md. */
#pragma once

#include <netinet/in.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* The channel of a pipe, whose bytes never leave the guest. */
#define NO_CHANNEL UINT32_MAX
#define FOREVER (-1)

struct stream {
    uint32_t channel;
    struct sockaddr_in peer;
    /* The unread bytes are buffer[start..end]. */
    char *buffer;
    size_t start, end, capacity;
    bool has_ended;  /* No more bytes will come. */
    bool is_broken;  /* Nothing can be sent any more. */
    bool is_paused;  /* The recorder was asked to hold further bytes back. */
    bool is_claimed; /* A descriptor refers to the stream, so `accept` must pass it by. */
    struct stream *next;
};

extern struct stream kit_standard_input;

static inline bool stream_is_readable(const struct stream *stream) {
    return stream->start < stream->end || stream->has_ended;
}

void kit_append(struct stream *stream, const void *bytes, size_t length);
size_t kit_take(struct stream *stream, void *bytes, size_t capacity, bool is_peek);

/* The oldest connection that has not been accepted, or NULL. */
struct stream *kit_next_connection(void);
void kit_close_connection(struct stream *stream);

/* Sends `verb` and `number` on the control channel. */
void kit_request(const char *verb, uint64_t number);

/* Receives messages until `is_ready(context)`, which gives 1, or for `timeout` nanoseconds, which
 * gives 0. After the traffic has ended nothing can become ready, so the program gets SIGTERM. If a
 * handler returns, this gives -1 with EINTR, and the next such wait exits. */
int kit_wait(bool (*is_ready)(void *), void *context, int64_t timeout);

/* For calls that return without waiting. Every few of them take in a message, so that a program
 * which is always busy still sees new clients. */
void kit_receive_now_and_then(void);
