/* A log-structured store whose records never rest at one address.
 *
 * A write appends a record to the newest segment. After every request the compactor moves a few
 * live records from the oldest segment to the newest, and frees a segment once it has passed
 * through it. Every word that it moves goes into a running hash, by which replicas are compared.
 *
 * So each epoch rewrites most of the store, and its summary is as large as the store. A map of the
 * addresses that an epoch touches rules out no epoch, and the hash keeps every move alive. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "../common/serve.h"

enum {
    KEY_COUNT = 1 << 19,
    VALUE_LIMIT = 512,
    SEGMENT_WORDS = 4000,
    RECORDS_PER_STEP = 6,
    MATCHES_LIMIT = 3,
};

struct record {
    uint32_t key, length, checksum;
    char value[]; /* Padded with zeros to a whole word. */
};

struct segment {
    struct segment *newer;
    unsigned used;
    uint32_t words[SEGMENT_WORDS];
};

static struct record *records[KEY_COUNT];
static struct segment *oldest, *newest;
/* How many words of the oldest segment the compactor has passed. */
static unsigned compacted;
static uint32_t running_hash;

static unsigned words_for(unsigned length) {
    return (sizeof(struct record) + length + 3) / 4;
}

static uint32_t *append(unsigned words) {
    if (!newest || newest->used + words > SEGMENT_WORDS) {
        struct segment *fresh = malloc(sizeof *fresh);
        if (!fresh) abort();
        fresh->newer = NULL;
        fresh->used = 0;
        *(newest ? &newest->newer : &oldest) = fresh;
        newest = fresh;
    }
    newest->used += words;
    return &newest->words[newest->used - words];
}

static void compact(void) {
    for (unsigned step = 0; step < RECORDS_PER_STEP && oldest != newest; step++) {
        const uint32_t *from = &oldest->words[compacted];
        const struct record *record = (const struct record *)from;
        unsigned words = words_for(record->length);
        if (records[record->key] == record) {
            uint32_t *to = append(words), hash = running_hash;
            for (unsigned i = 0; i < words; i++) hash = (hash ^ (to[i] = from[i])) * 16777619u;
            running_hash = hash;
            records[record->key] = (struct record *)to;
        }
        compacted += words;
        if (compacted == oldest->used) {
            struct segment *spent = oldest;
            oldest = spent->newer;
            compacted = 0;
            free(spent);
        }
    }
}

static uint32_t checksum(const char *bytes, unsigned length) {
    uint32_t sum = 5381;
    for (unsigned i = 0; i < length; i++) sum = sum * 33 + bytes[i];
    return sum;
}

static bool put(unsigned key, struct slice value, struct text *reply) {
    if (value.length > VALUE_LIMIT) return false;
    unsigned words = words_for(value.length);
    uint32_t *room = append(words);
    room[words - 1] = 0;
    struct record *record = records[key] = (struct record *)room;
    *record = (struct record){key, value.length, checksum(value.start, value.length)};
    memcpy(record->value, value.start, value.length);
    text_print(reply, "OK\n");
    return true;
}

/* Every read verifies the record. A key with no record has an empty value. */
static struct slice value_of(unsigned key) {
    const struct record *record = records[key];
    if (!record) return (struct slice){"", 0};
    if (checksum(record->value, record->length) != record->checksum) abort();
    return (struct slice){record->value, record->length};
}

static bool scan(unsigned first, struct slice arguments, struct text *reply) {
    unsigned count, matches = 0;
    struct slice prefix;
    if (!take_number(&arguments, &count) || !take_rest(&arguments, &prefix)) return false;
    if (count > KEY_COUNT - first) return false;
    for (unsigned key = first; key < first + count; key++) {
        struct slice value = value_of(key);
        if (value.length < prefix.length || memcmp(value.start, prefix.start, prefix.length) != 0)
            continue;
        if (matches++ < MATCHES_LIMIT)
            text_print(reply, "%u: %.*s\n", key, (int)value.length, value.start);
    }
    text_print(reply, "FOUND %u\n", matches);
    return true;
}

static bool execute(struct slice command, struct slice arguments, struct text *reply) {
    if (slice_equals(command, "HASH")) {
        text_print(reply, "HASH %08x\n", (unsigned)running_hash);
        return true;
    }
    unsigned key, target;
    struct slice value;
    if (!take_number(&arguments, &key) || key >= KEY_COUNT) return false;
    if (slice_equals(command, "PUT")) return take_rest(&arguments, &value) && put(key, value, reply);
    if (slice_equals(command, "SCAN")) return scan(key, arguments, reply);
    if (slice_equals(command, "COPY"))
        return take_number(&arguments, &target) && target < KEY_COUNT &&
               put(target, value_of(key), reply);
    if (slice_equals(command, "DELETE")) {
        records[key] = NULL;
        text_print(reply, "OK\n");
        return true;
    }
    if (!slice_equals(command, "GET")) return false;
    value = value_of(key);
    text_print(reply, "VALUE %.*s\n", (int)value.length, value.start);
    return true;
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    bool understood = execute(command, arguments, reply);
    compact();
    return understood;
}

int main(void) {
    serve(handle);
}
