/* malloc and its relatives, with a free list for each size class.
 *
 * The C library's own allocator walks one sorted list on every call, which a heap of millions of
 * blocks cannot afford. This one takes constant time. It never merges blocks, so memory freed in
 * one class serves only that class again. */
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* Sizes here count the header. Classes are 16 bytes apart up to SMALL_LIMIT, and then there are
 * four for each doubling. */
enum {
    ALIGNMENT = 16,
    SMALL_LIMIT = 256,
    SMALL_CLASSES = SMALL_LIMIT / ALIGNMENT,
    LARGEST_REQUEST = 1 << 30,
    CLASS_COUNT = SMALL_CLASSES + 4 * 23,
};

struct block {
    uint32_t class;
    struct block *next_free; /* The caller's bytes start here. */
};

enum { HEADER_SIZE = sizeof(uint32_t) };

extern char __heap_start[], __heap_end[];

static char *unused = __heap_start + ALIGNMENT - HEADER_SIZE;
static struct block *free_lists[CLASS_COUNT];

static size_t size_of_class(uint32_t class) {
    if (class < SMALL_CLASSES) return (class + 1) * ALIGNMENT;
    uint32_t step = class - SMALL_CLASSES;
    return (size_t)(SMALL_LIMIT / 4) * (5 + step % 4) << step / 4;
}

static uint32_t class_of_size(size_t size) {
    if (size <= SMALL_LIMIT) return (size - 1) / ALIGNMENT;
    uint32_t class = SMALL_CLASSES;
    while (size_of_class(class + 3) < size) class += 4;
    while (size_of_class(class) < size) class++;
    return class;
}

static struct block *block_of(void *pointer) {
    return (struct block *)((char *)pointer - HEADER_SIZE);
}

static void *out_of_memory(void) {
    errno = ENOMEM;
    return NULL;
}

void *malloc(size_t size) {
    if (size > LARGEST_REQUEST) return out_of_memory();
    uint32_t class = class_of_size(size + HEADER_SIZE);
    struct block *block = free_lists[class];
    if (block) {
        free_lists[class] = block->next_free;
    } else {
        size_t needed = size_of_class(class);
        if (needed > (size_t)(__heap_end - unused)) return out_of_memory();
        block = (struct block *)unused;
        block->class = class;
        unused += needed;
    }
    return &block->next_free;
}

void free(void *pointer) {
    if (!pointer) return;
    struct block *block = block_of(pointer);
    block->next_free = free_lists[block->class];
    free_lists[block->class] = block;
}

/* Without the attribute the compiler would turn malloc and memset into a call of calloc. */
__attribute__((optimize("no-optimize-strlen"))) void *calloc(size_t count, size_t size) {
    size_t total;
    if (__builtin_mul_overflow(count, size, &total)) return out_of_memory();
    void *pointer = malloc(total);
    return pointer ? memset(pointer, 0, total) : NULL;
}

void *realloc(void *pointer, size_t size) {
    if (!pointer) return malloc(size);
    size_t capacity = size_of_class(block_of(pointer)->class) - HEADER_SIZE;
    if (size <= capacity) return pointer;
    void *larger = malloc(size);
    if (larger) {
        memcpy(larger, pointer, capacity);
        free(pointer);
    }
    return larger;
}
