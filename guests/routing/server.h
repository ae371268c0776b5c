/* What the parts of the routing server share. The protocol is in guests/README.md. */
#pragma once

#include <stdint.h>

#include "../common/text.h"

/* Handles one request. On success it writes one reply and returns NULL; otherwise it changes
 * nothing and returns what is wrong. */
typedef const char *handler(struct slice arguments, struct text *reply);

/* What a handler returns to have its usage shown. */
extern const char BAD_ARGUMENTS[];

/* Seconds since 1970, read once for each message. */
extern unsigned now;

void print_time(struct text *text, unsigned seconds);

/* Starts a line of the log with the time and the connection, for the caller to finish. */
struct text *log_line(void);

/* These return zeroed or copied memory, and crash the server if there is none. */
void *allocate(size_t size);
char *copy_string(struct slice slice);

/* commands.c */
void handle_request(struct slice line, struct text *reply);
void print_request_counts(struct text *reply);

/* connections.c */
void receive(unsigned channel, struct slice bytes, struct text *reply);
unsigned connection_count(void);
handler handle_quit;

/* reports.c */
handler handle_stats, handle_report;
