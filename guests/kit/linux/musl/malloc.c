/* malloc, with a free list for each small size. musl's own takes about 250 instructions for a
 * block, and is left the large ones. Memory that has held small blocks serves only that size again.
 */
#include <errno.h>
#include <malloc.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "dynlink.h"
#include "entries.h"

/* A block of size class N has N granules. Class 0 stands for a block of musl's. */
enum {
    GRANULE = 16,
    LARGEST_SMALL = 256,
    PAGE_BYTES = 4096,
    PAGE_COUNT = 1 << 19,
    RESERVED_PAGES = 64
};

/* musl's malloc_usable_size, which the Makefile renames. */
size_t __large_usable_size(void *block);
/* The Makefile has musl's aligned_alloc call this too. */
void *__allocate_large(size_t size);

static struct block { struct block *next; } * free_lists[LARGEST_SMALL / GRANULE + 1];
static uint8_t size_class_of_page[PAGE_COUNT];

static unsigned size_class_of(const void *block) {
    return size_class_of_page[(uintptr_t)block / PAGE_BYTES];
}

static void push(void *freed, unsigned size_class) {
    struct block *block = freed;
    block->next = free_lists[size_class];
    free_lists[size_class] = block;
}

/* Cuts a new page into blocks, and gives the first. Only mmap lets another thread run. */
static __attribute__((noinline)) void *refill(unsigned size_class) {
    static char *next_page, *reserved_end;
    if (next_page == reserved_end) {
        char *pages = __mmap(NULL, RESERVED_PAGES * PAGE_BYTES, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (pages == MAP_FAILED) return NULL;
        next_page = pages;
        reserved_end = pages + RESERVED_PAGES * PAGE_BYTES;
    }
    char *page = next_page;
    next_page += PAGE_BYTES;
    size_class_of_page[(uintptr_t)page / PAGE_BYTES] = size_class;
    size_t size = size_class * GRANULE;
    for (size_t index = PAGE_BYTES / size - 1; index > 0; index--)
        push(page + index * size, size_class);
    return page;
}

/* The addresses of later blocks must not depend on this one's size. */
void *__allocate_large(size_t size) {
    return __libc_malloc_impl(__kit_untainted(size));
}

static void *allocate(size_t size) {
    if (size - 1 >= LARGEST_SMALL) return __allocate_large(size);
    unsigned size_class = (size + GRANULE - 1) / GRANULE;
    struct block *block = free_lists[size_class];
    if (block) {
        free_lists[size_class] = block->next;
        return block;
    }
    return refill(__kit_untainted(size_class));
}

weak_alias(allocate, malloc);

weak void free(void *block) {
    unsigned size_class = size_class_of(block);
    if (size_class) push(block, size_class);
    else __libc_free(block);
}

weak size_t malloc_usable_size(void *block) {
    unsigned size_class = size_class_of(block);
    return size_class ? size_class * GRANULE : __large_usable_size(block);
}

weak void *realloc(void *block, size_t size) {
    if (!block) return allocate(size);
    unsigned size_class = size_class_of(block);
    if (!size_class) return __libc_realloc(block, __kit_untainted(size));
    if (size <= size_class * GRANULE) return block;
    void *larger = allocate(size);
    if (larger) {
        memcpy(larger, block, size_class * GRANULE);
        push(block, size_class);
    }
    return larger;
}

/* musl's calloc skips the pages that already hold zeros. But those zeros may have come from an
 * input, and only a store clears their taint. */
weak void *calloc(size_t count, size_t size) {
    size_t total;
    if (__builtin_mul_overflow(count, size, &total)) {
        errno = ENOMEM;
        return NULL;
    }
    void *block = allocate(total);
    /* A block that has just been mapped is clean, and writing to it would enlarge checkpoints. */
    bool is_clean = !block || (!size_class_of(block) && __malloc_allzerop(block));
    return is_clean ? block : memset(block, 0, total);
}
