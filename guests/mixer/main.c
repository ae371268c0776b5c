/* A mail server with a short phase of heavy mixing, whose results are sent.
 *
 * Delivering, reading and searching only copy and compare. Sealing a mailbox for the archive runs
 * its messages through many rounds of a mixing function, in which most instructions merge two
 * values, and sends the seal. Unlike the parity of `skew`, every such union reaches an output.
 * Each round spreads a word only to its neighbours, so the words of a seal keep different sets,
 * each with a piece of every message in the mailbox. */
#include <stdint.h>
#include <string.h>

#include "../common/serve.h"

enum {
    MAILBOX_COUNT = 2048,
    /* A mailbox keeps this many of its latest messages. */
    SLOT_COUNT = 32,
    SLOT_WORDS = 32,
    SLOT_BYTES = 4 * SLOT_WORDS,
    MAILBOX_WORDS = SLOT_COUNT * SLOT_WORDS,
    GROUP_WORDS = 16,
    ROUNDS = 16,
};

/* The text ends in a zero. */
union slot {
    char text[SLOT_BYTES];
    uint32_t words[SLOT_WORDS];
};

struct mailbox {
    union slot slots[SLOT_COUNT];
    unsigned delivered;
};

static struct mailbox mailboxes[MAILBOX_COUNT];

static struct mailbox *take_mailbox(struct slice *line) {
    unsigned number;
    return take_number(line, &number) && number < MAILBOX_COUNT ? &mailboxes[number] : NULL;
}

/* A message is named by its age: 0 is the latest. */
static const char *take_message(struct slice *line, const struct mailbox *mailbox) {
    unsigned age;
    if (!take_number(line, &age) || age >= SLOT_COUNT) return NULL;
    return mailbox->slots[(mailbox->delivered - 1 - age) % SLOT_COUNT].text;
}

static bool deliver(struct mailbox *mailbox, struct slice message, struct text *reply) {
    if (message.length >= SLOT_BYTES) return false;
    char *text = mailbox->slots[mailbox->delivered++ % SLOT_COUNT].text;
    memmove(text, message.start, message.length);
    memset(text + message.length, 0, SLOT_BYTES - message.length);
    text_print(reply, "OK\n");
    return true;
}

static bool search(const struct mailbox *mailbox, struct slice word, struct text *reply) {
    unsigned matches = 0;
    for (unsigned slot = 0; slot < SLOT_COUNT; slot++) {
        const char *text = mailbox->slots[slot].text, *at = text;
        while (*at && (*at != *word.start || strncmp(at, word.start, word.length) != 0)) at++;
        if (*at && matches++ == 0) text_print(reply, "%s\n", text);
    }
    text_print(reply, "FOUND %u\n", matches);
    return true;
}

/* Makes each word of a group depend on all of them. It would not stop a forger. */
static inline void mix(uint32_t *group) {
    uint32_t words[GROUP_WORDS];
#pragma GCC unroll 16
    for (unsigned i = 0; i < GROUP_WORDS; i++) words[i] = group[i];
#pragma GCC unroll 4
    for (unsigned distance = 1; distance < GROUP_WORDS; distance *= 2) {
#pragma GCC unroll 16
        for (unsigned i = 0; i < GROUP_WORDS; i++) {
            if (i & distance) continue;
            words[i] += words[i + distance];
            words[i + distance] ^= words[i];
            words[i] += words[i + distance];
        }
    }
#pragma GCC unroll 16
    for (unsigned i = 0; i < GROUP_WORDS; i++) group[i] = words[i];
}

static bool seal(const struct mailbox *mailbox, struct text *reply) {
    /* The words form a ring, which turns by half a group after each round. */
    enum { TURN = GROUP_WORDS / 2 };
    static uint32_t room[MAILBOX_WORDS + ROUNDS * TURN];
    uint32_t *ring = room;
    for (unsigned i = 0; i < MAILBOX_WORDS; i++)
        ring[i] = mailbox->slots[i % SLOT_COUNT].words[i / SLOT_COUNT] * 0x9E3779B1u;
    for (unsigned round = 0; round < ROUNDS; round++) {
        if (round > 0) {
            memcpy(ring + MAILBOX_WORDS, ring, TURN * sizeof *ring);
            ring += TURN;
        }
        for (unsigned i = 0; i < MAILBOX_WORDS; i += GROUP_WORDS) mix(ring + i);
    }
    text_print(reply, "SEAL");
    for (unsigned i = 0; i < MAILBOX_WORDS; i += GROUP_WORDS) {
        uint32_t sum = 0;
        for (unsigned word = 0; word < GROUP_WORDS; word++) sum += ring[i + word];
        /* The top bit is set so that every word has eight digits. */
        text_print(reply, " %x", (unsigned)(sum | 1u << 31));
    }
    text_print(reply, "\n");
    return true;
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    struct mailbox *mailbox = take_mailbox(&arguments);
    struct slice rest;
    if (!mailbox) return false;
    if (slice_equals(command, "SEND"))
        return take_rest(&arguments, &rest) && deliver(mailbox, rest, reply);
    if (slice_equals(command, "SEARCH"))
        return take_rest(&arguments, &rest) && search(mailbox, rest, reply);
    if (slice_equals(command, "SEAL")) return seal(mailbox, reply);

    const char *message = take_message(&arguments, mailbox);
    if (!message) return false;
    if (slice_equals(command, "FORWARD")) {
        struct mailbox *target = take_mailbox(&arguments);
        return target && deliver(target, (struct slice){message, strlen(message)}, reply);
    }
    if (!slice_equals(command, "READ")) return false;
    text_print(reply, "MAIL %s\n", message);
    return true;
}

int main(void) {
    serve(handle);
}
