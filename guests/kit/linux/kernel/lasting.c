/* Passes changes to writable paths on to the host's disk.
 *
 * The recorder makes each change first, and the kernel's own copy follows only if that succeeded.
 * So a program learns of a full disk as on Linux, and what it has written outlasts a kill. No other
 * thread runs meanwhile, so the disk sees the changes in the program's order. */
#include <stdio.h>

#include "files.h"
#include "traffic.h"

static bool has_lasting_paths;

static void mark_all_in(struct node *node) {
    node->is_scratch = true;
    has_lasting_paths = node->is_lasting = traffic_is_live;
    for (struct node *child = node->first_child; child; child = child->next_sibling)
        mark_all_in(child);
}

void lasting_add(const char *path) {
    struct location location;
    if (tree_locate_for_setup(path, &location) == 0 && location.node) mark_all_in(location.node);
}

/* The location's path, or else the node's. It is empty if it is too long. */
static const char *path_of(char path[PATH_MAX], const struct node *node,
                           const struct location *at) {
    const char *start = tree_path(at ? at->folder : node);
    if (strlen(start) > PATH_MAX - 2 * (NAME_MAX + 2)) return "";
    if (!at) return strcpy(path, start);
    snprintf(path, PATH_MAX, "%s/%.*s", start, (int)at->name_length, at->name);
    return path;
}

static long request(const char *verb, int64_t number, const struct node *node,
                    const struct location *at) {
    static char buffer[PATH_MAX];
    const char *path = path_of(buffer, node, at);
    if (!*path) return -ENAMETOOLONG;
    traffic_request("change %s %lld %s\n", verb, number, path);
    return 0;
}

long lasting_change(const struct node *node, const char *verb, int64_t number) {
    if (!node->is_lasting) return 0;
    TRY(request(verb, number, node, NULL));
    return traffic_take_result();
}

long lasting_create(const struct location *location, enum node_kind kind, unsigned permissions) {
    if (!location->folder->is_lasting) return 0;
    TRY(request(kind == NODE_FOLDER ? "folder" : "file", permissions, NULL, location));
    return traffic_take_result();
}

long lasting_write(const struct node *node, const void *bytes, size_t length, int64_t offset,
                   uint32_t channel) {
    if (node->is_lasting) TRY(request("write", offset, node, NULL));
    contrail_send(bytes, length, channel);
    return node->is_lasting ? traffic_take_result() : (long)length;
}

long lasting_move(const struct node *node, const struct location *to) {
    static char buffers[2][PATH_MAX];
    if (node->is_lasting != (to->node ? to->node : to->folder)->is_lasting) return -EXDEV;
    if (!node->is_lasting) return 0;
    const char *old = path_of(buffers[0], node, NULL), *new = path_of(buffers[1], NULL, to);
    if (!*old || !*new) return -ENAMETOOLONG;
    traffic_request("change move %zu %s%s\n", strlen(old), old, new);
    return traffic_take_result();
}

SYSCALL(fsync, int fd) {
    struct node *node;
    long result = node_of_descriptor(fd, &node);
    if (result < 0) return result == -ESPIPE ? 0 : result;
    return lasting_change(node, "sync", 0);
}

SYSCALL(fdatasync, int fd) {
    return __kit_call_fsync(fd);
}

SYSCALL(sync, void) {
    if (!has_lasting_paths) return 0;
    traffic_request("change sync-all 0 /\n");
    return traffic_take_result();
}
