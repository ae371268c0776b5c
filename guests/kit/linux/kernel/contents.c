/* The bytes of files and devices. */
#include <sys/random.h>

#include "clock.h"
#include "files.h"
#include "traffic.h"

enum { LARGEST_FILE = 512 << 20 };

long node_read(struct node *node, void *bytes, size_t capacity, int64_t offset) {
    if (offset < 0) return -EINVAL;
    switch (node->kind) {
    case NODE_FOLDER: return -EISDIR;
    case NODE_ZERO: memset(bytes, 0, capacity); return capacity;
    case NODE_RANDOM: contrail_random(bytes, capacity); return capacity;
    default: break;
    }
    if (offset >= node->contents.end) return 0;
    size_t length = MIN(capacity, node->contents.end - (size_t)offset);
    memcpy(bytes, node->contents.bytes + offset, length);
    return length;
}

SYSCALL(getrandom, void *bytes, size_t length, unsigned flags) {
    if (flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) return -EINVAL;
    contrail_random(bytes, length);
    return length;
}

/* After this, `extend` cannot fail, so the host's disk gets no change that the memory would lack.
 */
static long reserve(struct node *node, int64_t size) {
    struct buffer *contents = &node->contents;
    if (size > LARGEST_FILE) return -EFBIG;
    return size <= contents->end || buffer_reserve(contents, size - contents->end) ? 0 : -ENOSPC;
}

/* Makes the file at least `size` bytes long. The new bytes before `zeros_end` are zeros. */
static void extend(struct node *node, int64_t size, int64_t zeros_end) {
    struct buffer *contents = &node->contents;
    node->modified = clock_wall();
    if (size <= contents->end) return;
    if (zeros_end > contents->end)
        memset(contents->bytes + contents->end, 0, zeros_end - contents->end);
    contents->end = size;
}

long node_resize(struct node *node, int64_t size) {
    if (node->kind != NODE_REGULAR || size < 0) return -EINVAL;
    TRY(reserve(node, size));
    TRY(lasting_change(node, "resize", size));
    extend(node, size, size);
    node->contents.end = size;
    node->presence = PRESENT;
    if (size == 0) buffer_free(&node->contents);
    return 0;
}

static uint32_t output_channel_of(struct node *node) {
    static uint32_t next_channel = FIRST_WRITTEN_FILE_CHANNEL;
    if (!node->output_channel) {
        const char *path = tree_path(node);
        node->output_channel = next_channel++;
        traffic_request("write %u %.*s\n", node->output_channel, (int)strcspn(path, "\n"), path);
    }
    return node->output_channel;
}

long node_write(struct node *node, const void *bytes, size_t length, int64_t offset) {
    if (offset < 0) return -EINVAL;
    if (node->kind != NODE_REGULAR || length == 0) return length;
    TRY(reserve(node, MIN(offset, LARGEST_FILE) + length));
    long written = lasting_write(node, bytes, length, offset, output_channel_of(node));
    if (written <= 0) return written;
    extend(node, offset + written, offset);
    memmove(node->contents.bytes + offset, bytes, written);
    return written;
}
