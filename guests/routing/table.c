#include "table.h"

#include <stdlib.h>

#include "server.h"

enum { FIRST_BUCKET_COUNT = 64 };

unsigned hash_seed;

static unsigned scramble(unsigned hash) {
    hash = (hash ^ hash >> 16) * 0x9E3779B1u;
    return hash ^ hash >> 15;
}

unsigned hash_slice(struct slice key) {
    unsigned hash = hash_seed;
    for (unsigned i = 0; i < key.length; i++) hash = (hash ^ key.start[i]) * 16777619u;
    return scramble(hash);
}

unsigned hash_numbers(unsigned first, unsigned second) {
    return scramble(scramble(hash_seed ^ first) + second);
}

static struct entry **bucket(const struct table *table, unsigned hash) {
    return &table->buckets[hash & (table->bucket_count - 1)];
}

static void link_entry(struct table *table, struct entry *entry) {
    struct entry **head = bucket(table, entry->hash);
    entry->next = *head;
    *head = entry;
}

static void grow(struct table *table) {
    struct table old = *table;
    table->bucket_count = old.bucket_count ? 2 * old.bucket_count : FIRST_BUCKET_COUNT;
    table->buckets = allocate(table->bucket_count * sizeof *table->buckets);
    for (unsigned i = 0; i < old.bucket_count; i++) {
        for (struct entry *entry = old.buckets[i], *next; entry; entry = next) {
            next = entry->next;
            link_entry(table, entry);
        }
    }
    free(old.buckets);
}

struct entry *table_chain(const struct table *table, unsigned hash) {
    return table->bucket_count ? *bucket(table, hash) : NULL;
}

void table_insert(struct table *table, struct entry *entry, unsigned hash) {
    if (table->count == table->bucket_count) grow(table);
    entry->hash = hash;
    link_entry(table, entry);
    table->count++;
}

void table_remove(struct table *table, struct entry *entry) {
    struct entry **link = bucket(table, entry->hash);
    while (*link != entry) link = &(*link)->next;
    *link = entry->next;
    table->count--;
}
