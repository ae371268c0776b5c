/* Cuts each connection's bytes into lines. A message may hold many requests, or part of one. */
#include <stdlib.h>
#include <string.h>

#include "server.h"
#include "table.h"

enum { LINE_LIMIT = 512 };

struct connection {
    struct entry entry;
    unsigned channel;
    unsigned opened;
    unsigned requests;
    bool closing;
    /* The start of a line whose end has not arrived. A length above the limit marks a line that is
     * being thrown away. */
    unsigned partial_length;
    char partial[LINE_LIMIT];
};

static struct table connections;
static struct connection *current;

static struct connection *find_or_open(unsigned channel) {
    unsigned hash = hash_numbers(channel, 0);
    for (struct entry *entry = table_chain(&connections, hash); entry; entry = entry->next) {
        struct connection *connection = (struct connection *)entry;
        if (connection->channel == channel) return connection;
    }
    struct connection *connection = allocate(sizeof *connection);
    connection->channel = channel;
    connection->opened = now;
    table_insert(&connections, &connection->entry, hash);
    return connection;
}

static void keep(struct slice part) {
    if (current->partial_length + part.length > LINE_LIMIT) {
        current->partial_length = LINE_LIMIT + 1;
        return;
    }
    memcpy(current->partial + current->partial_length, part.start, part.length);
    current->partial_length += part.length;
}

static void finish_line(struct slice line, struct text *reply) {
    if (current->partial_length > 0) {
        keep(line);
        line = (struct slice){current->partial, current->partial_length};
        current->partial_length = 0;
    }
    current->requests++;
    if (line.length > LINE_LIMIT)
        text_print(reply, "ERROR a line may have at most %u bytes\n", LINE_LIMIT);
    else
        handle_request(line, reply);
}

void receive(unsigned channel, struct slice bytes, struct text *reply) {
    current = find_or_open(channel);
    while (bytes.length > 0 && !current->closing) {
        const char *end = memchr(bytes.start, '\n', bytes.length);
        if (!end) {
            keep(bytes);
            break;
        }
        unsigned length = end - bytes.start;
        finish_line((struct slice){bytes.start, length}, reply);
        bytes = (struct slice){end + 1, bytes.length - length - 1};
    }
    if (current->closing) {
        table_remove(&connections, &current->entry);
        free(current);
    }
}

unsigned connection_count(void) {
    return connections.count;
}

const char *handle_quit(struct slice arguments, struct text *reply) {
    (void)arguments;
    current->closing = true;
    text_print(reply, "BYE\n");
    text_print(log_line(), "closed after %u requests in %u s\n", current->requests,
               now - current->opened);
    return NULL;
}
