/* mmap and its relatives. The machine has no protection, and a mapping of a file is a copy. */
#include <sys/mman.h>

#include "descriptors.h"
#include "files.h"
#include "memory.h"

struct page_set {
    bool was_used;
    uint8_t bits[MEMORY_END / PAGE_BYTES / 8];
};

/* Pages that are shared or were mapped from a file, which MADV_DONTNEED must not clear. */
static struct page_set kept_pages;
/* Pages of a file's shared mapping. A write to one would never reach the file. */
static struct page_set shared_file_pages;

static bool has_page(const struct page_set *set, const char *address) {
    size_t page = (uintptr_t)address / PAGE_BYTES;
    return page / 8 < sizeof set->bits && set->bits[page / 8] >> page % 8 & 1;
}

static void set_pages(struct page_set *set, const char *pages, size_t size, bool is_member) {
    set->was_used |= is_member;
    if (!set->was_used) return;
    for (size_t offset = 0; offset < size; offset += PAGE_BYTES) {
        size_t page = (uintptr_t)(pages + offset) / PAGE_BYTES;
        if (has_page(set, pages + offset) != is_member) set->bits[page / 8] ^= 1 << page % 8;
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
    set_pages(&kept_pages, pages, size, is_file || flags & MAP_SHARED);
    set_pages(&shared_file_pages, pages, size,
              is_file && node->kind == NODE_REGULAR && flags & MAP_SHARED);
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
    set_pages(&kept_pages, moved, new_size, has_page(&kept_pages, pages));
    set_pages(&shared_file_pages, moved, new_size, has_page(&shared_file_pages, pages));
    return (long)moved;
}

SYSCALL(mprotect, char *pages, size_t length, int protection) {
    if (!(protection & PROT_WRITE) || !shared_file_pages.was_used) return 0;
    for (char *page = pages; page < pages + length; page += PAGE_BYTES)
        if (has_page(&shared_file_pages, page))
            return unsupported("mmap of a file, shared and writable", EACCES);
    return 0;
}

SYSCALL(madvise, char *pages, size_t length, int advice) {
    if (!is_aligned(pages)) return -EINVAL;
    if (advice == MADV_REMOVE) return unsupported("MADV_REMOVE", EOPNOTSUPP);
    if (advice != MADV_DONTNEED) return 0;
    for (char *page = pages; page < pages + length; page += PAGE_BYTES)
        if (!has_page(&kept_pages, page)) memset(page, 0, PAGE_BYTES);
    return 0;
}

/* The break never moves, so an allocator turns to mmap. */
SYSCALL(brk, void) {
    return 0;
}
