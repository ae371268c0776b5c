/* A ledger whose dependencies cross every boundary between epochs, wherever those are put.
 *
 * Each entry extends its account's hash chain and the seal over the whole ledger, so the last seal
 * depends on the first entry through every entry between. Each entry also reshuffles the vault,
 * so a token reaches its redemption by a long chain of copies and never rests at one address. No
 * epoch can be skipped on the way. */
#include <string.h>

#include "../common/serve.h"

enum { ACCOUNT_COUNT = 4096, TOKEN_COUNT = 1024, SECRET_BYTES = 16, SWAPS_PER_ENTRY = 128 };

struct digest {
    unsigned low, high;
};

struct token {
    unsigned number;
    char secret[SECRET_BYTES];
};

static struct digest seal, accounts[ACCOUNT_COUNT];
static struct token vault[TOKEN_COUNT];
static unsigned slot_of_token[TOKEN_COUNT];

/* This is meant to mix, and would not stop a forger. */
static struct digest absorb(struct digest digest, unsigned value) {
    unsigned low = (digest.low ^ value) * 0x9E3779B1u + digest.high;
    return (struct digest){low, digest.low + (low >> 15)};
}

static void shuffle(void) {
    static unsigned cursor, dice;
    for (unsigned i = 0; i < SWAPS_PER_ENTRY; i++) {
        dice = dice * 1664525 + 1013904223;
        unsigned here = cursor++ % TOKEN_COUNT, there = (dice >> 16) % TOKEN_COUNT;
        struct token moved = vault[here];
        vault[here] = vault[there];
        vault[there] = moved;
        slot_of_token[vault[here].number] = here;
        slot_of_token[moved.number] = there;
    }
}

static bool post(struct digest *account, struct slice arguments, struct text *reply) {
    struct slice entry;
    if (!take_rest(&arguments, &entry)) return false;
    struct digest digest = *account;
    for (unsigned i = 0; i < entry.length; i++) digest = absorb(digest, entry.start[i]);
    *account = digest;
    seal = absorb(absorb(seal, digest.low), digest.high);
    shuffle();
    text_print(reply, "OK\n");
    return true;
}

static bool issue(struct token *token, struct slice arguments, struct text *reply) {
    struct slice secret;
    if (!take_word(&arguments, &secret) || secret.length != SECRET_BYTES) return false;
    memcpy(token->secret, secret.start, SECRET_BYTES);
    text_print(reply, "OK\n");
    return true;
}

static bool show(struct digest digest, struct text *reply) {
    text_print(reply, "DIGEST %08x%08x\n", digest.high, digest.low);
    return true;
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    unsigned number;
    if (slice_equals(command, "SEAL")) return show(seal, reply);
    if (!take_number(&arguments, &number) || number >= ACCOUNT_COUNT) return false;
    if (slice_equals(command, "POST")) return post(&accounts[number], arguments, reply);
    if (slice_equals(command, "AUDIT")) return show(accounts[number], reply);

    if (number >= TOKEN_COUNT) return false;
    struct token *token = &vault[slot_of_token[number]];
    if (slice_equals(command, "ISSUE")) return issue(token, arguments, reply);
    if (!slice_equals(command, "REDEEM")) return false;
    text_print(reply, "TOKEN %.*s\n", SECRET_BYTES, token->secret);
    return true;
}

int main(void) {
    for (unsigned i = 0; i < TOKEN_COUNT; i++) vault[i].number = slot_of_token[i] = i;
    serve(handle);
}
