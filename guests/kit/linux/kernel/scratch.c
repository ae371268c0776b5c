/* Decides which files the program may change.
 *
 * A program must not take a change for saved if it ends with the run. The file system is therefore
 * read-only, except for /tmp and the paths that the user has declared as scratch or writable. What
 * comes from the host is read-only even in /tmp. A run from a traffic file confirms nothing to
 * anybody, so it may change everything. */
#include <fcntl.h>

#include "files.h"
#include "traffic.h"

/* A declared path, which need not exist. */
struct declaration {
    struct node *folder;
    struct declaration *next;
    char name[];
};

static struct declaration *declarations;

static void mark_all_in(struct node *node) {
    node->is_scratch = true;
    for (struct node *child = node->first_child; child; child = child->next_sibling)
        mark_all_in(child);
}

void scratch_add(const char *path) {
    struct location location;
    if (tree_locate_for_setup(path, &location) < 0) return;
    if (location.node) mark_all_in(location.node);
    struct declaration *declaration = object_new(sizeof *declaration + location.name_length + 1);
    memcpy(declaration->name, location.name, location.name_length);
    declaration->folder = location.folder;
    location.folder->references++;
    declaration->next = declarations;
    declarations = declaration;
}

/* Tells the recorder of the path, which is that of `node` and then `rest`. */
static long refuse(const struct node *node, const char *rest) {
    const char *path = tree_path(node), *separator = *rest && path[1] ? "/" : "";
    int path_length = strcspn(path, "\n"), rest_length = strcspn(rest, "\n");
    traffic_request("read-only %.*s%s%.*s\n", path_length, path, separator, rest_length, rest);
    return -EROFS;
}

long scratch_check_change(const struct node *node) {
    return node->is_scratch || !traffic_is_live ? 0 : refuse(node, "");
}

long scratch_check_creation(const struct location *location) {
    if (location->folder->is_scratch || !traffic_is_live) return 0;
    for (const struct declaration *each = declarations; each; each = each->next)
        if (each->folder == location->folder && location_is_named(location, each->name)) return 0;
    return refuse(location->folder, location->name);
}
