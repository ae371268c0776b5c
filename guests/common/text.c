#include "text.h"

#include <contrail.h>
#include <string.h>

/* Any number of this many digits fits in 32 bits. */
enum { NUMBER_DIGITS_LIMIT = 9 };

static void skip(struct slice *line, unsigned count) {
    line->start += count;
    line->length -= count;
}

static void skip_spaces(struct slice *line) {
    while (line->length > 0 && *line->start <= ' ') skip(line, 1);
}

bool take_word(struct slice *line, struct slice *word) {
    skip_spaces(line);
    unsigned length = 0;
    while (length < line->length && line->start[length] > ' ') length++;
    *word = (struct slice){line->start, length};
    skip(line, length);
    return length > 0;
}

bool take_number(struct slice *line, unsigned *number) {
    struct slice word;
    if (!take_word(line, &word) || word.length > NUMBER_DIGITS_LIMIT) return false;
    unsigned value = 0;
    for (unsigned i = 0; i < word.length; i++) {
        unsigned digit = word.start[i] - '0';
        if (digit > 9) return false;
        value = value * 10 + digit;
    }
    *number = value;
    return true;
}

bool take_rest(struct slice *line, struct slice *rest) {
    skip_spaces(line);
    *rest = *line;
    skip(line, line->length);
    while (rest->length > 0 && rest->start[rest->length - 1] <= ' ') rest->length--;
    return rest->length > 0;
}

bool slice_equals(struct slice slice, const char *string) {
    unsigned i = 0;
    while (i < slice.length && string[i] != 0 && slice.start[i] == string[i]) i++;
    return i == slice.length && string[i] == 0;
}

void text_send(struct text *text) {
    if (text->length > 0) contrail_send(text->bytes, text->length, text->channel);
    text->length = 0;
}

void text_append(struct text *text, const char *bytes, unsigned length) {
    if (length > TEXT_CAPACITY - text->length) text_send(text);
    if (length > TEXT_CAPACITY) {
        contrail_send(bytes, length, text->channel);
        return;
    }
    memcpy(text->bytes + text->length, bytes, length);
    text->length += length;
}

static inline void append_byte(struct text *text, char byte) {
    if (text->length == TEXT_CAPACITY) text_send(text);
    text->bytes[text->length++] = byte;
}

static void append_number(struct text *text, uint64_t number, unsigned base, unsigned width) {
    char digits[20];
    unsigned count = 0;
    /* Dividing 64 bits is slow on this machine, so it is done only while it must be. */
    for (; number > UINT32_MAX; number /= base) digits[count++] = number % base;
    unsigned small = number;
    do digits[count++] = small % base;
    while (small /= base);
    for (; width > count; width--) append_byte(text, '0');
    while (count > 0) {
        char digit = digits[--count];
        append_byte(text, digit + (digit < 10 ? '0' : 'a' - 10));
    }
}

void text_print(struct text *text, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    while (*format) {
        if (*format != '%') {
            append_byte(text, *format++);
            continue;
        }
        format++;
        unsigned width = 0;
        if (*format == '0') {
            width = format[1] - '0';
            format += 2;
        }
        switch (*format++) {
        case 'u': append_number(text, va_arg(arguments, unsigned), 10, width); break;
        case 'x': append_number(text, va_arg(arguments, unsigned), 16, width); break;
        case 'l':
            append_number(text, va_arg(arguments, unsigned long long), 10, width);
            format += strlen("lu");
            break;
        case 's':
            for (const char *string = va_arg(arguments, const char *); *string; string++)
                append_byte(text, *string);
            break;
        case '.': {
            int length = va_arg(arguments, int);
            text_append(text, va_arg(arguments, const char *), length);
            format += strlen("*s");
            break;
        }
        }
    }
    va_end(arguments);
}
