/* Descriptors of files and folders. */
#include <dirent.h>
#include <sys/file.h>
#include <unistd.h>

#include "descriptors.h"
#include "files.h"
#include "threads.h"

struct open_file {
    struct file file;
    struct node *node;
    int64_t offset;
    bool holds_lock;
};

static long read_file(struct file *file, void *bytes, size_t capacity, UNUSED int flags) {
    struct open_file *open = (struct open_file *)file;
    long result = node_read(open->node, bytes, capacity, open->offset);
    if (result > 0) open->offset += result;
    return result;
}

static long write_at(struct open_file *open, const void *bytes, size_t length, int64_t offset) {
    long result = node_write(open->node, bytes, length, offset);
    if (result > 0 && open->file.flags & O_DSYNC) TRY(lasting_change(open->node, "sync", 0));
    return result;
}

static long write_file(struct file *file, const void *bytes, size_t length, UNUSED int flags) {
    struct open_file *open = (struct open_file *)file;
    if (file->flags & O_APPEND) open->offset = open->node->contents.end;
    long result = write_at(open, bytes, length, open->offset);
    if (result > 0) open->offset += result;
    return result;
}

static unsigned poll_file(UNUSED struct file *file) {
    return POLLIN | POLLOUT;
}

static void unlock(struct open_file *open) {
    if (open->holds_lock && --open->node->lock_holders == 0)
        threads_wake(&open->node->lock_holders, INT_MAX);
    open->holds_lock = false;
}

static void close_file(struct file *file) {
    unlock((struct open_file *)file);
    node_release(((struct open_file *)file)->node);
    object_free(file, sizeof(struct open_file));
}

static const struct file_operations operations = {read_file, write_file, poll_file, close_file};

enum { ANY_ACCESS = -1 };

/* Fails if the descriptor's access mode is `refused_access`. */
static long open_file_of(int fd, int refused_access, struct open_file **open) {
    struct file *file = file_of(fd);
    if (!file || (file->flags & O_ACCMODE) == refused_access) return -EBADF;
    *open = (struct open_file *)file;
    return file->operations == &operations ? 0 : -ESPIPE;
}

long node_of_descriptor(int fd, struct node **node) {
    struct open_file *open;
    TRY(open_file_of(fd, ANY_ACCESS, &open));
    *node = open->node;
    return 0;
}

static long open_node(struct node *node, int flags) {
    if (node->kind >= NODE_STDIN) {
        struct file *standard = file_of(node->kind - NODE_STDIN);
        if (!standard) return -ENOENT;
        standard->references++;
        return descriptor_open(standard, flags);
    }
    struct open_file *open = file_new(sizeof *open, &operations, flags);
    open->node = node;
    node->references++;
    bool truncates = flags & O_TRUNC && node->kind == NODE_REGULAR;
    long result = truncates && node->presence != FETCHING ? 0 : host_file_fetch(node);
    if (result == 0 && truncates) result = node_resize(node, 0);
    if (result < 0) {
        file_release(&open->file);
        return result;
    }
    return descriptor_open(&open->file, flags);
}

SYSCALL(openat, int base, const char *path, int flags, unsigned permissions) {
    struct location location;
    /* Linux ignores the other flags, and lets nothing be written through such a descriptor. */
    if (flags & O_PATH) flags &= O_CLOEXEC | O_DIRECTORY;
    if ((flags & O_TMPFILE) == O_TMPFILE) return unsupported("open with O_TMPFILE", EOPNOTSUPP);
    TRY((flags & O_CREAT ? tree_locate_for_creation : tree_locate)(base, path, &location));
    struct node *node = location.node;
    if (!node && !(flags & O_CREAT)) return -ENOENT;
    if (node && flags & O_CREAT && flags & O_EXCL) return -EEXIST;
    if (!node) TRY(node_create(&location, NODE_REGULAR, permissions));
    node = location.node;
    if (node->kind == NODE_FOLDER && flags & (O_WRONLY | O_RDWR)) return -EISDIR;
    if (node->kind != NODE_FOLDER && flags & O_DIRECTORY) return -ENOTDIR;
    if (node->kind == NODE_REGULAR && flags & (O_WRONLY | O_RDWR | O_TRUNC))
        TRY(scratch_check_change(node));
    return open_node(node, flags);
}

SYSCALL(_llseek, int fd, uint32_t high, uint32_t low, int64_t *result, int whence) {
    struct open_file *open;
    TRY(open_file_of(fd, ANY_ACCESS, &open));
    int64_t offset = (uint64_t)high << 32 | low;
    if (whence == SEEK_CUR) offset += open->offset;
    else if (whence == SEEK_END) offset += open->node->contents.end;
    else if (whence != SEEK_SET) return -EINVAL;
    if (offset < 0) return -EINVAL;
    *result = open->offset = offset;
    return 0;
}

SYSCALL(pread64, int fd, void *bytes, size_t capacity, int64_t offset) {
    struct open_file *open;
    TRY(open_file_of(fd, O_WRONLY, &open));
    return node_read(open->node, bytes, capacity, offset);
}

SYSCALL(pwrite64, int fd, void *bytes, size_t length, int64_t offset) {
    struct open_file *open;
    TRY(open_file_of(fd, O_RDONLY, &open));
    return write_at(open, bytes, length, offset);
}

static long for_each_part(long (*transfer)(int, void *, size_t, int64_t), int fd,
                          const struct iovec *parts, int count, int64_t offset) {
    long done = 0;
    for (const struct iovec *part = parts; part < parts + count; part++) {
        long result = transfer(fd, part->iov_base, part->iov_len, offset + done);
        if (result < 0) return done ? done : result;
        done += result;
        if ((size_t)result < part->iov_len) break;
    }
    return done;
}

SYSCALL(preadv, int fd, const struct iovec *parts, int count, int64_t offset) {
    return for_each_part(__kit_call_pread64, fd, parts, count, offset);
}

SYSCALL(pwritev, int fd, const struct iovec *parts, int count, int64_t offset) {
    return for_each_part(__kit_call_pwrite64, fd, parts, count, offset);
}

SYSCALL(sendfile64, int destination, int source, int64_t *offset, size_t length) {
    enum { PIECE_BYTES = 64 << 10 };
    struct open_file *open;
    TRY(open_file_of(source, O_WRONLY, &open));
    /* The file may change while a write waits, so each piece is copied. */
    struct buffer piece = {0};
    if (!buffer_reserve(&piece, PIECE_BYTES)) return -ENOMEM;
    if (!offset) offset = &open->offset;
    open->file.references++;
    long done = 0, result;
    while ((result = node_read(open->node, piece.bytes, MIN(length - done, PIECE_BYTES), *offset)) >
               0 &&
           (result = file_write(file_of(destination), piece.bytes, result, 0)) > 0) {
        done += result;
        *offset += result;
    }
    file_release(&open->file);
    buffer_free(&piece);
    return done ? done : result;
}

SYSCALL(ftruncate64, int fd, int64_t size) {
    struct open_file *open;
    TRY(open_file_of(fd, O_RDONLY, &open));
    return node_resize(open->node, size);
}

SYSCALL(fallocate, int fd, int mode, int64_t offset, int64_t length) {
    struct open_file *open;
    TRY(open_file_of(fd, O_RDONLY, &open));
    if (mode) return unsupported("fallocate with a mode", EOPNOTSUPP);
    return node_resize(open->node, MAX(offset + length, open->node->contents.end));
}

static long lock(struct open_file *open, int kind, bool may_wait) {
    struct node *node = open->node;
    /* As on Linux, a lock that changes its kind is first given up. */
    for (unlock(open); node->lock_holders && (kind == LOCK_EX || node->lock_kind == LOCK_EX);
         unlock(open))
        TRY(may_wait ? thread_wait_restartably(&node->lock_holders, NEVER) : -EAGAIN);
    open->holds_lock = true;
    node->lock_holders++;
    node->lock_kind = kind;
    return 0;
}

SYSCALL(flock, int fd, int operation) {
    int kind = operation & ~LOCK_NB;
    if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return -EINVAL;
    struct open_file *open;
    long result = open_file_of(fd, ANY_ACCESS, &open);
    /* What has no name cannot be opened twice, so nobody else can want its lock. */
    if (result < 0) return result == -ESPIPE ? 0 : result;
    open->file.references++;
    if (kind == LOCK_UN) unlock(open);
    else result = lock(open, kind, !(operation & LOCK_NB));
    file_release(&open->file);
    return result;
}

/* Entries that are being listed into a program's buffer. */
struct listing {
    struct open_file *folder;
    char *next, *end;
};

/* Adds the entry unless the folder's offset is past `position`. False if there is no room. */
static bool list(struct listing *listing, const struct node *node, const char *name,
                 int64_t position) {
    if (position < listing->folder->offset) return true;
    size_t size = roundup(offsetof(struct dirent, d_name) + strlen(name) + 1, 8);
    if (size > (size_t)(listing->end - listing->next)) return false;
    struct dirent *entry = (struct dirent *)listing->next;
    entry->d_ino = node->inode;
    entry->d_off = listing->folder->offset = position + 1;
    entry->d_reclen = size;
    entry->d_type = IFTODT(node_mode(node));
    strcpy(entry->d_name, name);
    listing->next += size;
    return true;
}

/* An entry's position comes from its serial number, so deleting others does not move it. */
SYSCALL(getdents64, int fd, char *entries, size_t capacity) {
    struct listing listing = {.next = entries, .end = entries + capacity};
    TRY(open_file_of(fd, ANY_ACCESS, &listing.folder));
    struct node *folder = listing.folder->node;
    if (folder->kind != NODE_FOLDER) return -ENOTDIR;
    if (!folder->parent) return -ENOENT;
    bool fits = list(&listing, folder, ".", 0) && list(&listing, folder->parent, "..", 1);
    for (struct node *child = folder->first_child; child && fits; child = child->next_sibling)
        fits = list(&listing, child, child->name, INT32_MAX - child->serial);
    return fits || listing.next > entries ? listing.next - entries : -EINVAL;
}
