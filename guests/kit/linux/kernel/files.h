/* A file system in the guest's memory. It begins with the files that the recorder was given, each
 * of which is fetched when it is first opened. What the program writes stays here, and is also an
 * output. scratch.c decides where it may write, and lasting.c passes some changes on to the host.
 */
#pragma once

#include "memory.h"

enum { USER_ID = 1000 };

enum node_kind {
    NODE_REGULAR,
    NODE_FOLDER,
    NODE_NULL,
    NODE_ZERO,
    NODE_RANDOM,
    /* These stand for the descriptors 0, 1 and 2. */
    NODE_STDIN,
    NODE_STDOUT,
    NODE_STDERR,
};

struct node {
    enum node_kind kind;
    char *name;
    /* `parent` is null once the node is deleted. A folder's newest child is first. */
    struct node *parent, *first_child, *next_sibling;
    /* One is for its name, and one for each time that it is open. */
    unsigned references;
    /* `serial` counts up whenever any node gets a name. */
    uint32_t inode, serial;
    unsigned permissions;
    /* Whether the program may change it, and make entries in it if it is a folder. */
    bool is_scratch;
    /* Whether those changes also reach the host's disk. */
    bool is_lasting;
    int64_t modified;
    struct buffer contents;
    /* 0 until it is first written to. */
    uint32_t output_channel;
    /* How many open files hold its `flock`, and whether that is LOCK_SH or LOCK_EX. */
    unsigned lock_holders;
    int lock_kind;

    /* The rest is for a file of the host, until it has been fetched. */
    enum { PRESENT, ON_HOST, FETCHING, UNREADABLE } presence;
    uint32_t input_channel, size_on_host;
    struct node *next_fetching;
};

/* Where a path leads. */
struct location {
    struct node *folder;
    /* The path's last part. Its terminator is that of the whole path. */
    const char *name;
    size_t name_length;
    /* NULL if the folder has nothing of that name. */
    struct node *node;
};

/* tree.c. `base` is a folder's descriptor, or AT_FDCWD. */
long tree_locate(int base, const char *path, struct location *location);
/* The guest cannot see which folders the host has, so those that a new file needs are made for it.
 */
long tree_locate_for_creation(int base, const char *path, struct location *location);
/* The same before the program starts. It makes read-only folders, and makes them anywhere. */
long tree_locate_for_setup(const char *path, struct location *location);
bool location_is_named(const struct location *location, const char *name);
long tree_find(int base, const char *path, struct node **node);
struct node *tree_create(const struct location *location, enum node_kind kind);
/* Finds or makes a node, before the program starts. */
struct node *tree_add(const char *path, enum node_kind kind);
void tree_move(struct node *node, const struct location *to);
void tree_delete(struct node *node);
long tree_enter(struct node *folder);
/* It lasts until the next call. A path that is too long loses its beginning. */
const char *tree_path(const struct node *node);
void node_release(struct node *node);

/* contents.c */
long node_read(struct node *node, void *bytes, size_t capacity, int64_t offset);
long node_write(struct node *node, const void *bytes, size_t length, int64_t offset);
long node_resize(struct node *node, int64_t size);

/* scratch.c */
/* Declares a path as scratch, with all that is below it. */
void scratch_add(const char *path);
/* These give -EROFS, and name the path to the recorder, unless the program may do that. */
long scratch_check_change(const struct node *node);
long scratch_check_creation(const struct location *location);

/* lasting.c. Each call does nothing, and succeeds, outside the writable paths. */
void lasting_add(const char *path);
/* `verb` and `number` are those of the request `change`. */
long lasting_change(const struct node *node, const char *verb, int64_t number);
long lasting_create(const struct location *location, enum node_kind kind, unsigned permissions);
long lasting_move(const struct node *node, const struct location *to);
/* It also makes the bytes an output, wherever the file is. Gives how many were written. */
long lasting_write(const struct node *node, const void *bytes, size_t length, int64_t offset,
                   uint32_t channel);

/* host_files.c */
void host_file_add(const char *path, uint32_t channel, uint32_t size, int64_t modified);
/* Waits until the node's contents are in memory. */
long host_file_fetch(struct node *node);
void host_file_deliver(uint32_t channel, const void *bytes, size_t length);
void host_file_end(uint32_t channel, bool is_whole);

/* open_files.c */
/* Gives -ESPIPE if the descriptor is open, but is not of the file system. */
long node_of_descriptor(int fd, struct node **node);

/* paths.c */
/* The node's type and permissions, as `stat` gives them. */
unsigned node_mode(const struct node *node);
/* Makes the location's node for the program, which asked for these permissions. */
long node_create(struct location *location, enum node_kind kind, unsigned permissions);
