/* A chained hash table whose entries are embedded in the objects that it finds. */
#pragma once

#include "../common/text.h"

/* The first member of each object in a table. */
struct entry {
    struct entry *next;
    unsigned hash;
};

/* All zeros is an empty table. */
struct table {
    struct entry **buckets;
    unsigned bucket_count; /* 0 or a power of two. */
    unsigned count;
};

/* Random, so that a client cannot choose keys that collide. */
extern unsigned hash_seed;

unsigned hash_slice(struct slice key);
unsigned hash_numbers(unsigned first, unsigned second);

/* The first of the entries that may have this hash. The caller follows `next` and compares keys. */
struct entry *table_chain(const struct table *table, unsigned hash);
void table_insert(struct table *table, struct entry *entry, unsigned hash);
void table_remove(struct table *table, struct entry *entry);
