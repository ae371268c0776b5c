/* The calls that look at names, and change them. No permission is ever checked. */
#include <sys/stat.h>
#include <unistd.h>

#include "clock.h"
#include "files.h"
#include "streams.h"

enum { PERMISSION_BITS = 07777, BLOCK_BYTES = 512 };

static unsigned creation_mask = 022;

unsigned node_mode(const struct node *node) {
    if (node->kind == NODE_REGULAR) return S_IFREG | node->permissions;
    return node->kind == NODE_FOLDER ? S_IFDIR | node->permissions : S_IFCHR | 0666;
}

long node_create(struct location *location, enum node_kind kind, unsigned permissions) {
    permissions &= PERMISSION_BITS & ~creation_mask;
    TRY(scratch_check_creation(location));
    TRY(lasting_create(location, kind, permissions));
    struct node *node = location->node = tree_create(location, kind);
    node->permissions = permissions;
    node->is_scratch = true;
    node->is_lasting = location->folder->is_lasting;
    node->modified = clock_wall();
    return 0;
}

SYSCALL(umask, unsigned mask) {
    unsigned old = creation_mask;
    creation_mask = mask & 0777;
    return old;
}

SYSCALL(statx, int base, const char *path, int flags, UNUSED unsigned wanted,
        struct statx *status) {
    struct node *node;
    *status = (struct statx){.stx_mask = STATX_BASIC_STATS,
                             .stx_blksize = PAGE_BYTES,
                             .stx_nlink = 1,
                             .stx_uid = USER_ID,
                             .stx_gid = USER_ID};
    if (*path || !(flags & AT_EMPTY_PATH)) {
        TRY(tree_find(base, path, &node));
    } else if (node_of_descriptor(base, &node) < 0) {
        if (!file_of(base)) return -EBADF;
        struct stream *stream = stream_of(file_of(base));
        status->stx_mode = (stream && stream->family ? S_IFSOCK : S_IFIFO) | 0600;
        return 0;
    }
    status->stx_mode = node_mode(node);
    status->stx_ino = node->inode;
    status->stx_nlink = node->parent != NULL;
    status->stx_size = node->presence == PRESENT ? node->contents.end : node->size_on_host;
    status->stx_blocks = howmany(status->stx_size, BLOCK_BYTES);
    status->stx_mtime.tv_sec = node->modified / SECOND;
    status->stx_mtime.tv_nsec = node->modified % SECOND;
    status->stx_atime = status->stx_ctime = status->stx_mtime;
    return 0;
}

SYSCALL(faccessat, int base, const char *path, int access) {
    struct node *node;
    TRY(tree_find(base, path, &node));
    bool is_device = node->kind != NODE_REGULAR && node->kind != NODE_FOLDER;
    return access & W_OK && !is_device ? scratch_check_change(node) : 0;
}

SYSCALL(faccessat2, int base, const char *path, int access) {
    return __kit_call_faccessat(base, path, access);
}

SYSCALL(readlinkat, int base, const char *path) {
    TRY(__kit_call_faccessat(base, path, F_OK));
    return -EINVAL;
}

SYSCALL(mkdirat, int base, const char *path, unsigned permissions) {
    struct location location;
    TRY(tree_locate_for_creation(base, path, &location));
    if (location.node) return -EEXIST;
    return node_create(&location, NODE_FOLDER, permissions);
}

static long check_deletion(struct node *node, bool should_be_folder) {
    TRY(scratch_check_change(node));
    if ((node->kind == NODE_FOLDER) != should_be_folder)
        return should_be_folder ? -ENOTDIR : -EISDIR;
    if (node->first_child) return -ENOTEMPTY;
    return node->parent == node ? -EBUSY : 0;
}

SYSCALL(unlinkat, int base, const char *path, int flags) {
    struct node *node;
    TRY(tree_find(base, path, &node));
    TRY(check_deletion(node, flags & AT_REMOVEDIR));
    TRY(lasting_change(node, "remove", node->kind == NODE_FOLDER));
    tree_delete(node);
    return 0;
}

SYSCALL(renameat2, int old_base, const char *old_path, int new_base, const char *new_path,
        int flags) {
    struct node *node;
    struct location to;
    if (flags) return unsupported("renameat2 with flags", EINVAL);
    TRY(tree_find(old_base, old_path, &node));
    TRY(tree_locate(new_base, new_path, &to));
    TRY(scratch_check_change(node));
    if (!to.node) TRY(scratch_check_creation(&to));
    if (to.node == node) return 0;
    for (struct node *above = to.folder;; above = above->parent) {
        if (above == node) return -EINVAL;
        if (above->parent == above) break;
    }
    if (to.node) TRY(check_deletion(to.node, node->kind == NODE_FOLDER));
    TRY(lasting_move(node, &to));
    if (to.node) tree_delete(to.node);
    tree_move(node, &to);
    return 0;
}

/* With no path, `base` itself is meant. */
static long node_to_change(int base, const char *path, struct node **node) {
    TRY(path ? tree_find(base, path, node) : node_of_descriptor(base, node));
    return scratch_check_change(*node);
}

SYSCALL(chdir, const char *path) {
    struct node *node;
    TRY(tree_find(AT_FDCWD, path, &node));
    return tree_enter(node);
}

SYSCALL(fchdir, int fd) {
    struct node *node;
    TRY(node_of_descriptor(fd, &node));
    return tree_enter(node);
}

SYSCALL(truncate64, const char *path, int64_t size) {
    struct node *node;
    TRY(node_to_change(AT_FDCWD, path, &node));
    node->references++;
    long result = host_file_fetch(node);
    if (result == 0) result = node_resize(node, size);
    node_release(node);
    return result;
}

SYSCALL(fchmodat, int base, const char *path, unsigned permissions) {
    struct node *node;
    TRY(node_to_change(base, path, &node));
    TRY(lasting_change(node, "permit", permissions & PERMISSION_BITS));
    node->permissions = permissions & PERMISSION_BITS;
    return 0;
}

SYSCALL(fchmod, int fd, unsigned permissions) {
    return __kit_call_fchmodat(fd, NULL, permissions);
}

SYSCALL(fchownat, int base, const char *path, int user, int group) {
    enum { UNCHANGED = -1 };
    struct node *node;
    TRY(node_to_change(base, path, &node));
    bool is_own =
        (user == USER_ID || user == UNCHANGED) && (group == USER_ID || group == UNCHANGED);
    return is_own ? 0 : unsupported("chown to another user", EPERM);
}

SYSCALL(fchown, int fd, int user, int group) {
    return __kit_call_fchownat(fd, NULL, user, group);
}

SYSCALL(utimensat_time64, int base, const char *path, const struct timespec times[2]) {
    struct node *node;
    TRY(node_to_change(base, path, &node));
    if (times && times[1].tv_nsec == UTIME_OMIT) return 0;
    bool is_now = !times || times[1].tv_nsec == UTIME_NOW;
    int64_t modified = is_now ? clock_wall() : nanoseconds_of(&times[1]);
    TRY(lasting_change(node, "touch", modified));
    node->modified = modified;
    return 0;
}
