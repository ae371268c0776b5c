/* The tree of names. It has no links, hard or symbolic. */
#include <fcntl.h>

#include "files.h"

static struct node root = {.kind = NODE_FOLDER,
                           .name = "",
                           .parent = &root,
                           .references = 2,
                           .inode = 1,
                           .permissions = 0755};
static struct node *working_folder = &root;
static uint32_t last_serial = 1;

bool location_is_named(const struct location *location, const char *name) {
    return strncmp(name, location->name, location->name_length) == 0 &&
           !name[location->name_length];
}

static struct node *look_up(const struct location *location) {
    if (location->name_length == 0 || location_is_named(location, ".")) return location->folder;
    if (location_is_named(location, "..")) return location->folder->parent;
    struct node *child = location->folder->first_child;
    while (child && !location_is_named(location, child->name)) child = child->next_sibling;
    return child;
}

enum missing_folder { FAIL, MAKE_FOR_PROGRAM, MAKE_FOR_SETUP };

static long walk(int base, const char *path, enum missing_folder if_missing,
                 struct location *location) {
    struct node *folder = *path == '/' ? &root : working_folder;
    if (!*path) return -ENOENT;
    if (*path != '/' && base != AT_FDCWD && node_of_descriptor(base, &folder) < 0) return -EBADF;
    for (path += strspn(path, "/");; folder = location->node) {
        if (folder->kind != NODE_FOLDER) return -ENOTDIR;
        if (!folder->parent) return -ENOENT;
        *location = (struct location){folder, path, strcspn(path, "/"), NULL};
        if (location->name_length > NAME_MAX) return -ENAMETOOLONG;
        location->node = look_up(location);
        path += location->name_length;
        if (*path && location->node && location->node->kind != NODE_FOLDER) return -ENOTDIR;
        path += strspn(path, "/");
        if (!*path) return 0;
        if (location->node) continue;
        /* All that a writable folder has on the host is known. */
        if (if_missing == FAIL || folder->is_lasting) return -ENOENT;
        if (if_missing == MAKE_FOR_PROGRAM) TRY(scratch_check_creation(location));
        location->node = tree_create(location, NODE_FOLDER);
        location->node->is_scratch = if_missing == MAKE_FOR_PROGRAM;
    }
}

long tree_locate(int base, const char *path, struct location *location) {
    return walk(base, path, FAIL, location);
}

long tree_locate_for_creation(int base, const char *path, struct location *location) {
    return walk(base, path, MAKE_FOR_PROGRAM, location);
}

long tree_locate_for_setup(const char *path, struct location *location) {
    return walk(AT_FDCWD, path, MAKE_FOR_SETUP, location);
}

long tree_find(int base, const char *path, struct node **node) {
    struct location location;
    TRY(tree_locate(base, path, &location));
    *node = location.node;
    return *node ? 0 : -ENOENT;
}

static void attach(struct node *node, const struct location *location) {
    node->name =
        memcpy(object_new(location->name_length + 1), location->name, location->name_length);
    node->serial = ++last_serial;
    node->parent = location->folder;
    node->next_sibling = node->parent->first_child;
    node->parent->first_child = node;
}

static void free_name(struct node *node) {
    object_free(node->name, strlen(node->name) + 1);
}

struct node *tree_create(const struct location *location, enum node_kind kind) {
    struct node *node = object_new(sizeof *node);
    attach(node, location);
    node->kind = kind;
    node->references = 1;
    node->inode = node->serial;
    node->permissions = kind == NODE_FOLDER ? 0755 : 0644;
    return node;
}

struct node *tree_add(const char *path, enum node_kind kind) {
    struct location location;
    if (tree_locate_for_setup(path, &location) < 0)
        panic("kit: the setup has a path that cannot be made\n");
    return location.node ? location.node : tree_create(&location, kind);
}

void tree_move(struct node *node, const struct location *to) {
    UNLINK(node->parent->first_child, node, next_sibling);
    free_name(node);
    attach(node, to);
    /* Later writes are announced under the new name. */
    node->output_channel = 0;
}

void tree_delete(struct node *node) {
    UNLINK(node->parent->first_child, node, next_sibling);
    node->parent = NULL;
    node->is_lasting = false;
    node_release(node);
}

void node_release(struct node *node) {
    if (--node->references > 0) return;
    buffer_free(&node->contents);
    free_name(node);
    object_free(node, sizeof *node);
}

long tree_enter(struct node *folder) {
    if (folder->kind != NODE_FOLDER) return -ENOTDIR;
    folder->references++;
    node_release(working_folder);
    working_folder = folder;
    return 0;
}

const char *tree_path(const struct node *node) {
    static char path[PATH_MAX];
    char *start = path + sizeof path - 1;
    for (; node && node != &root; node = node->parent) {
        size_t length = strlen(node->name);
        if (length >= (size_t)(start - path)) break;
        start = memcpy(start - length, node->name, length);
        *--start = '/';
    }
    return *start ? start : "/";
}

SYSCALL(getcwd, char *result, size_t capacity) {
    const char *path = tree_path(working_folder);
    size_t size = strlen(path) + 1;
    if (size > capacity) return -ERANGE;
    memcpy(result, path, size);
    return size;
}
