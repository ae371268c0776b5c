#include "streams.h"

#include <arpa/inet.h>
#include <contrail.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CONTROL_CHANNEL 4294967293u
#define INPUT_CHANNEL 0u

enum {
    MESSAGE_CAPACITY = 16 << 10,
    /* A stream is paused above the first count of unread bytes, and resumed below the second. */
    PAUSE_ABOVE = 256 << 10,
    RESUME_BELOW = 64 << 10,
    BUSY_CALLS_FOR_EACH_RECEIVE = 8,
};

/* Also the head of the list of connections, which is in order of arrival. */
struct stream kit_standard_input = {.channel = INPUT_CHANNEL, .is_claimed = true};

static bool traffic_has_ended;
static unsigned busy_calls;

__attribute__((constructor(101))) static void start(void) {
    kit_request("start", 1);
}

void kit_request(const char *verb, uint64_t number) {
    char line[48];
    int length = snprintf(line, sizeof line, "%s %llu\n", verb, (unsigned long long)number);
    contrail_send(line, length, CONTROL_CHANNEL);
}

static void set_paused(struct stream *stream, bool is_paused) {
    if (stream->is_paused == is_paused || stream->channel == NO_CHANNEL) return;
    stream->is_paused = is_paused;
    kit_request(is_paused ? "pause" : "resume", stream->channel);
}

void kit_append(struct stream *stream, const void *bytes, size_t length) {
    size_t unread = stream->end - stream->start;
    if (length > stream->capacity - stream->end) {
        char *old = stream->buffer;
        stream->capacity = 2 * (unread + length);
        stream->buffer = malloc(stream->capacity);
        if (!stream->buffer) abort();
        if (old) memcpy(stream->buffer, old + stream->start, unread);
        free(old);
        stream->start = 0;
        stream->end = unread;
    }
    memcpy(stream->buffer + stream->end, bytes, length);
    stream->end += length;
    if (unread + length > PAUSE_ABOVE) set_paused(stream, true);
}

size_t kit_take(struct stream *stream, void *bytes, size_t capacity, bool is_peek) {
    size_t unread = stream->end - stream->start, length = capacity < unread ? capacity : unread;
    if (length == 0) return 0;
    memcpy(bytes, stream->buffer + stream->start, length);
    if (is_peek) return length;
    stream->start += length;
    if (length == unread) stream->start = stream->end = 0;
    if (unread - length < RESUME_BELOW) set_paused(stream, false);
    return length;
}

static struct stream *find(uint32_t channel) {
    struct stream *stream = &kit_standard_input;
    while (stream && stream->channel != channel) stream = stream->next;
    return stream;
}

struct stream *kit_next_connection(void) {
    struct stream *stream = &kit_standard_input;
    while (stream && stream->is_claimed) stream = stream->next;
    return stream;
}

/* `peer` is " ADDRESS PORT", or empty. An address that is not IPv4 reads as 0.0.0.0. */
static void open_connection(uint32_t channel, char *peer) {
    struct stream *stream = calloc(1, sizeof *stream), *last = &kit_standard_input;
    if (!stream) abort();
    stream->channel = channel;
    stream->peer.sin_family = AF_INET;
    char *address = strtok_r(peer, " ", &peer), *port = strtok_r(NULL, " ", &peer);
    if (port) {
        inet_pton(AF_INET, address, &stream->peer.sin_addr);
        stream->peer.sin_port = htons(atoi(port));
    }
    while (last->next) last = last->next;
    last->next = stream;
}

void kit_close_connection(struct stream *stream) {
    struct stream *before = &kit_standard_input;
    while (before->next != stream) before = before->next;
    before->next = stream->next;
    kit_request("close", stream->channel);
    free(stream->buffer);
    free(stream);
}

/* Says whether the notice is that the timer has run out. */
static bool obey(char *notice) {
    char *rest = strchr(notice, ' ');
    if (!rest) return strcmp(notice, "timer") == 0;
    *rest++ = '\0';
    uint32_t channel = strtoul(rest, &rest, 10);
    struct stream *stream = find(channel);
    if (!stream) {
        if (strcmp(notice, "open") == 0) open_connection(channel, rest);
    } else if (strcmp(notice, "eof") == 0) {
        stream->has_ended = true;
    } else if (strcmp(notice, "reset") == 0) {
        stream->has_ended = stream->is_broken = true;
    }
    return false;
}

/* Takes in one message, and says whether `timeout` ran out first. */
static bool receive(int64_t timeout) {
    static char message[MESSAGE_CAPACITY + 1];
    busy_calls = 0;
    if (timeout != FOREVER) kit_request("wait", timeout);
    struct contrail_message received = contrail_recv(message, MESSAGE_CAPACITY);
    bool has_timed_out = false;
    if (received.length == 0) {
        traffic_has_ended = true;
        for (struct stream *each = &kit_standard_input; each; each = each->next)
            each->has_ended = true;
    } else if (received.channel == CONTROL_CHANNEL) {
        message[received.length] = '\0';
        char *rest, *line = strtok_r(message, "\n", &rest);
        for (; line; line = strtok_r(NULL, "\n", &rest)) has_timed_out |= obey(line);
    } else {
        struct stream *stream = find(received.channel);
        if (stream && !stream->has_ended) kit_append(stream, message, received.length);
    }
    return has_timed_out;
}

void kit_receive_now_and_then(void) {
    if (++busy_calls >= BUSY_CALLS_FOR_EACH_RECEIVE && !traffic_has_ended) receive(0);
}

static int terminate(void) {
    static bool was_signalled;
    /* The recorder ended the run, which is no failure of the program. */
    if (was_signalled) exit(0);
    was_signalled = true;
    struct sigaction action;
    sigaction(SIGTERM, NULL, &action);
    if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) exit(0);
    action.sa_handler(SIGTERM);
    errno = EINTR;
    return -1;
}

int kit_wait(bool (*is_ready)(void *), void *context, int64_t timeout) {
    if (is_ready(context)) return 1;
    uint64_t start = timeout > 0 ? contrail_clock() : 0;
    for (int64_t left = timeout;;) {
        if (traffic_has_ended) return terminate();
        bool has_timed_out = receive(left);
        if (is_ready(context)) return 1;
        if (has_timed_out || timeout == 0) return 0;
        if (timeout == FOREVER) continue;
        left = timeout - (int64_t)(contrail_clock() - start);
        if (left <= 0) return 0;
    }
}
