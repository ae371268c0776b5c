/* Kestrel Freight's routing server: the event loop, the clock and the log. */
#include <contrail.h>
#include <stdlib.h>
#include <string.h>

#include "server.h"
#include "table.h"

enum {
    RECEIVE_CAPACITY = 4096,
    LOG_CHANNEL = 1,
    /* The log is written when it holds this much, or has waited this long. */
    LOG_FLUSH_BYTES = 4096,
    LOG_FLUSH_SECONDS = 5,
};

unsigned now;

static struct text reply;
static struct text log_text = {.channel = LOG_CHANNEL};

void print_time(struct text *text, unsigned seconds) {
    text_print(text, "%02u:%02u:%02u", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
}

struct text *log_line(void) {
    print_time(&log_text, now);
    text_print(&log_text, " [%u] ", reply.channel);
    return &log_text;
}

void *allocate(size_t size) {
    void *memory = calloc(1, size);
    if (!memory) abort();
    return memory;
}

char *copy_string(struct slice slice) {
    char *string = malloc(slice.length + 1);
    if (!string) abort();
    memcpy(string, slice.start, slice.length);
    string[slice.length] = 0;
    return string;
}

int main(void) {
    static char buffer[RECEIVE_CAPACITY];
    unsigned log_flushed = 0;
    struct contrail_message message = contrail_recv(buffer, sizeof buffer);
    /* Before the first message the clock stands at 1970, and so would this input. */
    contrail_random(&hash_seed, sizeof hash_seed);
    for (; message.length > 0; message = contrail_recv(buffer, sizeof buffer)) {
        now = contrail_clock() / 1000000000;
        reply.channel = message.channel;
        receive(message.channel, (struct slice){buffer, message.length}, &reply);
        text_send(&reply);
        if (log_text.length >= LOG_FLUSH_BYTES || now - log_flushed >= LOG_FLUSH_SECONDS) {
            text_send(&log_text);
            log_flushed = now;
        }
    }
    text_print(log_line(), "shutting down\n");
    text_send(&log_text);
    return 0;
}
