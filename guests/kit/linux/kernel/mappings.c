/* mmap and its relatives. The machine has no protection, and a mapping of a file is a copy. */
#include <sys/mman.h>

#include "descriptors.h"
#include "files.h"
#include "memory.h"

/* A bit for each page that is shared or was mapped from a file, which MADV_DONTNEED must not clear.
 */
static uint8_t kept_pages[MEMORY_END / PAGE_BYTES / 8];
static bool has_kept_pages;

static bool is_kept_page(const char *address) {
    size_t page = (uintptr_t)address / PAGE_BYTES;
    return kept_pages[page / 8] >> page % 8 & 1;
}

static void set_kept_pages(const char *pages, size_t size, bool is_kept) {
    has_kept_pages |= is_kept;
    if (!has_kept_pages) return;
    for (size_t offset = 0; offset < size; offset += PAGE_BYTES) {
        size_t page = (uintptr_t)(pages + offset) / PAGE_BYTES;
        if (is_kept_page(pages + offset) != is_kept) kept_pages[page / 8] ^= 1 << page % 8;
    }
}

static bool is_aligned(const void *address) {
    return (uintptr_t)address % PAGE_BYTES == 0;
}

SYSCALL(mmap2, char *pages, size_t length, int protection, int flags, int fd, uint32_t first_page) {
    size_t size = whole_pages(length);
    bool is_fixed = flags & (MAP_FIXED | MAP_FIXED_NOREPLACE), is_file = !(flags & MAP_ANONYMOUS);
    if (length == 0 || (is_fixed && !is_aligned(pages))) return -EINVAL;
    if (size == 0) return -ENOMEM;
    struct node *node = NULL;
    if (is_file) {
        long error = node_of_descriptor(fd, &node);
        if (error) return error == -EBADF ? error : -ENODEV;
        if (node->kind == NODE_REGULAR && flags & MAP_SHARED && protection & PROT_WRITE) {
            if ((file_of(fd)->flags & O_ACCMODE) != O_RDWR) return -EACCES;
            return unsupported("mmap of a file, shared and writable", ENODEV);
        }
    }
    if (flags & MAP_FIXED_NOREPLACE && !pages_are_free(pages, size)) return -EEXIST;
    if (is_fixed ? !pages_claim(pages, size) : !(pages = pages_allocate(size))) return -ENOMEM;
    set_kept_pages(pages, size, is_file || flags & MAP_SHARED);
    if (is_file) node_read(node, pages, size, (int64_t)first_page * PAGE_BYTES);
    return (long)pages;
}

SYSCALL(munmap, void *pages, size_t length) {
    if (length == 0 || !is_aligned(pages)) return -EINVAL;
    pages_free(pages, whole_pages(length));
    return 0;
}

SYSCALL(mremap, char *pages, size_t old_length, size_t new_length, int flags) {
    size_t old_size = whole_pages(old_length), new_size = whole_pages(new_length);
    if (flags & ~MREMAP_MAYMOVE) return unsupported("mremap to a fixed address", EINVAL);
    if (new_size == 0 || !is_aligned(pages)) return -EINVAL;
    char *moved = pages;
    if (new_size <= old_size) {
        pages_free(pages + new_size, old_size - new_size);
    } else if (pages_are_free(pages + old_size, new_size - old_size)) {
        pages_claim(pages + old_size, new_size - old_size);
    } else {
        if (!flags || !(moved = pages_allocate(new_size))) return -ENOMEM;
        memcpy(moved, pages, old_size);
        pages_free(pages, old_size);
    }
    set_kept_pages(moved, new_size, is_kept_page(pages));
    return (long)moved;
}

SYSCALL(madvise, char *pages, size_t length, int advice) {
    if (!is_aligned(pages)) return -EINVAL;
    if (advice == MADV_REMOVE) return unsupported("MADV_REMOVE", EOPNOTSUPP);
    if (advice != MADV_DONTNEED) return 0;
    for (char *page = pages; page < pages + length; page += PAGE_BYTES)
        if (!is_kept_page(page)) memset(page, 0, PAGE_BYTES);
    return 0;
}

/* The break never moves, so an allocator turns to mmap. */
SYSCALL(brk, void) {
    return 0;
}
