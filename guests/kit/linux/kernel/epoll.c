/* epoll. A file that changes puts its watches in their sets' queues, so a wait looks only at those.
 */
#include <sys/epoll.h>

#include "descriptors.h"
#include "memory.h"
#include "signals.h"

struct epoll {
    struct file file;
    struct watch *watches;
    /* The watches whose files may be ready, oldest first. */
    struct watch *queue, **queue_end;
};

struct watch {
    struct epoll *epoll;
    struct file *file;
    int fd;
    struct epoll_event wanted;
    bool is_queued;
    struct watch *next_of_file, *next_of_epoll, *next_in_queue;
};

static unsigned ready_events(const struct watch *watch) {
    return watch->file->operations->poll(watch->file) & watch->wanted.events;
}

static void enqueue(struct watch *watch) {
    if (watch->is_queued) return;
    watch->is_queued = true;
    watch->next_in_queue = NULL;
    *watch->epoll->queue_end = watch;
    watch->epoll->queue_end = &watch->next_in_queue;
}

static void dequeue(struct watch *watch) {
    if (!watch->is_queued) return;
    watch->is_queued = false;
    struct watch **link = &watch->epoll->queue;
    while (*link != watch) link = &(*link)->next_in_queue;
    *link = watch->next_in_queue;
    if (!*link) watch->epoll->queue_end = link;
}

static void notify(struct watch *watch) {
    if (!ready_events(watch)) return;
    enqueue(watch);
    file_changed(&watch->epoll->file);
}

static void remove_watch(struct watch *watch) {
    dequeue(watch);
    UNLINK(watch->file->watches, watch, next_of_file);
    UNLINK(watch->epoll->watches, watch, next_of_epoll);
    object_free(watch, sizeof *watch);
}

void epoll_notify(struct file *file) {
    for (struct watch *watch = file->watches; watch; watch = watch->next_of_file) notify(watch);
}

void epoll_forget(struct file *file) {
    while (file->watches) remove_watch(file->watches);
}

static unsigned poll_epoll(struct file *file) {
    for (struct watch *watch = ((struct epoll *)file)->queue; watch; watch = watch->next_in_queue)
        if (ready_events(watch)) return POLLIN;
    return 0;
}

static void close_epoll(struct file *file) {
    struct epoll *epoll = (struct epoll *)file;
    while (epoll->watches) remove_watch(epoll->watches);
    object_free(epoll, sizeof *epoll);
}

static const struct file_operations operations = {.poll = poll_epoll, .close = close_epoll};

SYSCALL(epoll_create1, int flags) {
    struct epoll *epoll = file_new(sizeof *epoll, &operations, O_RDWR);
    epoll->queue_end = &epoll->queue;
    return descriptor_open(&epoll->file, flags);
}

static struct watch *add_watch(struct epoll *epoll, struct file *file, int fd) {
    struct watch *watch = object_new(sizeof *watch);
    *watch = (struct watch){.epoll = epoll,
                            .file = file,
                            .fd = fd,
                            .next_of_file = file->watches,
                            .next_of_epoll = epoll->watches};
    return file->watches = epoll->watches = watch;
}

SYSCALL(epoll_ctl, int epoll_fd, int operation, int fd, const struct epoll_event *wanted) {
    struct epoll *epoll = (struct epoll *)file_of(epoll_fd);
    struct file *file = file_of(fd);
    if (!epoll || !file) return -EBADF;
    if (epoll->file.operations != &operations || file == &epoll->file) return -EINVAL;
    if (operation < EPOLL_CTL_ADD || operation > EPOLL_CTL_MOD) return -EINVAL;
    struct watch *watch = file->watches;
    while (watch && (watch->epoll != epoll || watch->fd != fd)) watch = watch->next_of_file;

    if (operation == EPOLL_CTL_ADD) {
        if (watch) return -EEXIST;
        watch = add_watch(epoll, file, fd);
    }
    if (!watch) return -ENOENT;
    if (operation == EPOLL_CTL_DEL) {
        remove_watch(watch);
    } else {
        watch->wanted = *wanted;
        watch->wanted.events |= EPOLLERR | EPOLLHUP;
        notify(watch);
    }
    return 0;
}

/* A level-triggered watch that is ready goes back to the end of the queue. */
static int take_ready(struct epoll *epoll, struct epoll_event *events, int capacity) {
    int count = 0;
    struct watch *first_requeued = NULL;
    while (count < capacity && epoll->queue != first_requeued) {
        struct watch *watch = epoll->queue;
        dequeue(watch);
        unsigned ready = ready_events(watch);
        if (!ready) continue;
        events[count++] = (struct epoll_event){ready, watch->wanted.data};
        if (watch->wanted.events & EPOLLONESHOT) {
            watch->wanted.events = 0;
        } else if (!(watch->wanted.events & EPOLLET)) {
            enqueue(watch);
            if (!first_requeued) first_requeued = watch;
        }
    }
    return count;
}

SYSCALL(epoll_pwait, int fd, struct epoll_event *events, int capacity, int milliseconds,
        const uint64_t *mask) {
    struct epoll *epoll = (struct epoll *)file_of(fd);
    if (!epoll) return -EBADF;
    if (epoll->file.operations != &operations || capacity <= 0) return -EINVAL;
    epoll->file.references++;
    long result = 0;
    if (poll_epoll(&epoll->file)) thread_note_busy();
    else if (milliseconds == 0) thread_yield();
    int count = take_ready(epoll, events, capacity);
    if (count == 0 && milliseconds != 0) {
        int64_t deadline = milliseconds < 0 ? NEVER : clock_after(milliseconds * MILLISECOND);
        while (count == 0 && (result = wait_with_mask(&epoll->file, deadline, mask)) != -EINTR) {
            count = take_ready(epoll, events, capacity);
            if (result == -ETIMEDOUT) break;
        }
    }
    file_release(&epoll->file);
    return result == -EINTR ? result : count;
}
