/* An archive of documents, with one phase that is far dearer to analyse than the rest.
 *
 * Storing and searching only copy and compare, which leaves almost nothing in a dependency graph.
 * Rebuilding the repair pages combines words whose four bytes all have different origins, and so
 * makes several unions with each instruction. */
#include <stdint.h>
#include <string.h>

#include "../common/serve.h"

enum {
    PAGE_BYTES = 1024,
    PAGE_WORDS = PAGE_BYTES / 4,
    PAGE_COUNT = 32768,
    /* A stripe of this many pages has two repair pages: their exclusive or, and the same with each
     * page's words shifted by a different amount. */
    STRIPE_PAGES = 8,
    STRIPE_COUNT = PAGE_COUNT / STRIPE_PAGES,
    MATCHES_LIMIT = 3,
    EXCERPT_BYTES = 32,
};

union page {
    char bytes[PAGE_BYTES];
    uint32_t words[PAGE_WORDS];
};

static union page pages[PAGE_COUNT], parity_pages[STRIPE_COUNT], shifted_pages[STRIPE_COUNT];

static bool take_range(struct slice *line, unsigned limit, unsigned *first, unsigned *end) {
    unsigned count;
    if (!take_number(line, first) || !take_number(line, &count)) return false;
    *end = *first + count;
    return *end <= limit;
}

static bool put(struct slice arguments, struct text *reply) {
    unsigned number;
    struct slice content;
    if (!take_number(&arguments, &number) || !take_rest(&arguments, &content)) return false;
    if (number >= PAGE_COUNT || content.length > PAGE_BYTES) return false;
    memcpy(pages[number].bytes, content.start, content.length);
    memset(pages[number].bytes + content.length, ' ', PAGE_BYTES - content.length);
    text_print(reply, "OK\n");
    return true;
}

static bool find(struct slice arguments, struct text *reply) {
    unsigned first, end, matches = 0;
    struct slice word;
    if (!take_range(&arguments, PAGE_COUNT, &first, &end) || !take_rest(&arguments, &word))
        return false;
    if (word.length > EXCERPT_BYTES) return false;
    for (unsigned number = first; number < end; number++) {
        const char *bytes = pages[number].bytes;
        for (const char *at = bytes; at <= bytes + PAGE_BYTES - EXCERPT_BYTES; at++) {
            if (*at != *word.start || memcmp(at, word.start, word.length) != 0) continue;
            if (matches++ < MATCHES_LIMIT)
                text_print(reply, "%u: %.*s\n", number, EXCERPT_BYTES, at);
        }
    }
    text_print(reply, "FOUND %u\n", matches);
    return true;
}

static bool rebuild(struct slice arguments, struct text *reply) {
    unsigned first, end;
    if (!take_range(&arguments, STRIPE_COUNT, &first, &end)) return false;
    for (unsigned stripe = first; stripe < end; stripe++) {
        const union page *members = &pages[stripe * STRIPE_PAGES];
        for (unsigned i = 0; i < PAGE_WORDS; i++) {
            uint32_t parity = 0, shifted = 0;
#pragma GCC unroll 8
            for (unsigned member = 0; member < STRIPE_PAGES; member++) {
                parity ^= members[member].words[i];
                shifted = shifted << 1 ^ members[member].words[i];
            }
            parity_pages[stripe].words[i] = parity;
            shifted_pages[stripe].words[i] = shifted;
        }
    }
    text_print(reply, "OK\n");
    return true;
}

static bool check(struct slice arguments, struct text *reply) {
    unsigned stripe, word;
    if (!take_number(&arguments, &stripe) || !take_number(&arguments, &word)) return false;
    if (stripe >= STRIPE_COUNT || word >= PAGE_WORDS) return false;
    text_print(reply, "PARITY %08x %08x\n", (unsigned)parity_pages[stripe].words[word],
               (unsigned)shifted_pages[stripe].words[word]);
    return true;
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    if (slice_equals(command, "PUT")) return put(arguments, reply);
    if (slice_equals(command, "FIND")) return find(arguments, reply);
    if (slice_equals(command, "REBUILD")) return rebuild(arguments, reply);
    return slice_equals(command, "CHECK") && check(arguments, reply);
}

int main(void) {
    serve(handle);
}
