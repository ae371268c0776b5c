/* Reading words from a request and writing replies, for guests that speak in lines of text. */
#pragma once

#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>

/* Bytes that belong to someone else. They need not end in a zero. */
struct slice {
    const char *start;
    unsigned length;
};

/* Each of these takes from the front of `line`, and fails if what it wants is not there. */
bool take_word(struct slice *line, struct slice *word);
bool take_number(struct slice *line, unsigned *number);
bool take_rest(struct slice *line, struct slice *rest);

bool slice_equals(struct slice slice, const char *string);

enum { TEXT_CAPACITY = 8192 };

/* An output being composed. It is sent in pieces if it outgrows the buffer. */
struct text {
    unsigned channel;
    unsigned length;
    char bytes[TEXT_CAPACITY];
};

/* Understands %s, %.*s, %u, %llu, %x, and a width of one digit after a zero, as in %02u. */
void text_print(struct text *text, const char *format, ...) __attribute__((format(printf, 2, 3)));
void text_append(struct text *text, const char *bytes, unsigned length);
void text_send(struct text *text);
