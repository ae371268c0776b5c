/* Hands out the pages between the program's data and its first stack.
 *
 * A size may come from an input. The ranges hold only untainted copies, since every later address
 * is made from them. */
#include "memory.h"

enum { MOST_RANGES = 1 << 16 };
#define PAGES_END (MEMORY_END - MAIN_STACK_BYTES)

extern char _end[];

/* In ascending order. No two touch. */
static struct range { uintptr_t start, end; } free_ranges[MOST_RANGES];
static size_t range_count;
/* Pages from here up were never handed out, so they hold zeros and take no room in a checkpoint. */
static uintptr_t untouched;

static uintptr_t pages_begin(void) {
    return whole_pages((uintptr_t)_end);
}

static bool is_in_bounds(uintptr_t start, size_t size) {
    return start >= pages_begin() && start <= PAGES_END && size <= PAGES_END - start;
}

/* The index of the first free range that ends after `address`. */
static size_t first_after(uintptr_t address) {
    size_t low = 0, high = range_count;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (free_ranges[middle].end > address) high = middle;
        else low = middle + 1;
    }
    return low;
}

static void insert_range(size_t index, struct range range) {
    /* The pages are then never used again, which is safe. */
    if (range_count == MOST_RANGES) return;
    memmove(&free_ranges[index + 1], &free_ranges[index], (range_count++ - index) * sizeof range);
    free_ranges[index] = range;
}

static struct range remove_range(size_t index) {
    struct range range = free_ranges[index];
    memmove(&free_ranges[index], &free_ranges[index + 1], (--range_count - index) * sizeof range);
    return range;
}

void pages_start(void) {
    untouched = pages_begin();
    insert_range(0, (struct range){untouched, PAGES_END});
}

bool pages_claim(void *pages, size_t size) {
    uintptr_t start = __kit_untainted((uintptr_t)pages), end = start + __kit_untainted(size);
    if (!is_in_bounds(start, size)) return false;
    for (size_t index = first_after(start);
         index < range_count && free_ranges[index].start < end;) {
        struct range range = free_ranges[index];
        if (range.end > end) free_ranges[index].start = end;
        else remove_range(index);
        if (range.start < start) insert_range(index++, (struct range){range.start, start});
    }
    if (start < untouched) memset(pages, 0, MIN(end, untouched) - start);
    untouched = MAX(untouched, end);
    return true;
}

void *pages_allocate(size_t size) {
    for (struct range *range = free_ranges; range < free_ranges + range_count; range++) {
        void *pages = (void *)range->start;
        if (range->end - range->start >= size && pages_claim(pages, size)) return pages;
    }
    return NULL;
}

bool pages_are_free(void *pages, size_t size) {
    uintptr_t start = (uintptr_t)pages;
    size_t index = first_after(start);
    return index < range_count && free_ranges[index].start <= start &&
           size <= free_ranges[index].end - start;
}

void pages_free(void *pages, size_t size) {
    uintptr_t start = __kit_untainted((uintptr_t)pages);
    struct range freed = {start, start + __kit_untainted(size)};
    if (size == 0 || !is_in_bounds(freed.start, size)) return;
    size_t index = first_after(freed.start - 1);
    while (index < range_count && free_ranges[index].start <= freed.end) {
        struct range neighbour = remove_range(index);
        freed = (struct range){MIN(freed.start, neighbour.start), MAX(freed.end, neighbour.end)};
    }
    insert_range(index, freed);
}
