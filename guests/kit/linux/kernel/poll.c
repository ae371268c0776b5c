/* poll and select. A thread in either looks at all its files again whenever any file changes. */
#include <sys/select.h>

#include "descriptors.h"
#include "memory.h"
#include "signals.h"

static unsigned waiting_threads;

void poll_notify(void) {
    if (waiting_threads > 0) threads_wake(&waiting_threads, INT_MAX);
}

static int count_ready(struct pollfd *entries, size_t count) {
    int ready = 0;
    for (struct pollfd *entry = entries; entry < entries + count; entry++) {
        struct file *file = file_of(entry->fd);
        if (file)
            entry->revents = file->operations->poll(file) & (entry->events | POLLERR | POLLHUP);
        else entry->revents = entry->fd < 0 ? 0 : POLLNVAL;
        ready += entry->revents != 0;
    }
    return ready;
}

SYSCALL(ppoll_time64, struct pollfd *entries, size_t count, struct timespec *timeout,
        const uint64_t *mask) {
    if (!timespec_is_valid(timeout)) return -EINVAL;
    thread_note_busy();
    int ready = count_ready(entries, count);
    if (ready) return ready;
    if (nanoseconds_of(timeout) == 0) {
        thread_yield();
        return count_ready(entries, count);
    }
    int64_t deadline = clock_after(nanoseconds_of(timeout));
    long result = 0;
    for (; !ready && result == 0; ready = count_ready(entries, count)) {
        waiting_threads++;
        result = wait_with_mask(&waiting_threads, deadline, mask);
        waiting_threads--;
    }
    if (deadline != NEVER) {
        int64_t left = result == -ETIMEDOUT ? 0 : deadline - clock_recent();
        *timeout = timespec_of(MAX(left, 0));
    }
    return result == -EINTR ? result : ready;
}

enum { SET_COUNT = 3 };
/* What each of select's sets asks for, and what else makes a file ready for it. */
static const short asked[SET_COUNT] = {POLLIN, POLLOUT, POLLPRI};
static const short implied[SET_COUNT] = {POLLERR | POLLHUP, POLLERR, 0};

/* Leaves only the ready files in the sets, and counts them. */
static long keep_ready(fd_set *const sets[], const struct pollfd *entries, size_t count) {
    long ready = 0;
    for (const struct pollfd *entry = entries; entry < entries + count; entry++) {
        if (entry->revents & POLLNVAL) return -EBADF;
        for (int set = 0; set < SET_COUNT; set++) {
            if (!(entry->events & asked[set])) continue;
            if (entry->revents & (asked[set] | implied[set])) ready++;
            else FD_CLR(entry->fd, sets[set]);
        }
    }
    return ready;
}

SYSCALL(pselect6_time64, int limit, fd_set *readers, fd_set *writers, fd_set *urgent,
        struct timespec *timeout, const uint64_t *const *mask) {
    if ((unsigned)limit > MOST_DESCRIPTORS) return -EINVAL;
    fd_set *const sets[SET_COUNT] = {readers, writers, urgent};
    struct pollfd *entries = object_new(limit * sizeof *entries);
    size_t count = 0;
    for (int fd = 0; fd < limit; fd++) {
        for (int set = 0; set < SET_COUNT; set++)
            if (sets[set] && FD_ISSET(fd, sets[set])) entries[count].events |= asked[set];
        if (entries[count].events) entries[count++].fd = fd;
    }
    long result = __kit_call_ppoll_time64(entries, count, timeout, mask ? *mask : NULL);
    if (result >= 0) result = keep_ready(sets, entries, count);
    object_free(entries, limit * sizeof *entries);
    return result;
}
