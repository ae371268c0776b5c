/* eventfd and timerfd: files from which a count is read. */
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "clock.h"
#include "descriptors.h"
#include "memory.h"

#define HIGHEST_COUNT (UINT64_MAX - 1)

struct event_file {
    struct file file;
    uint64_t count;
    bool is_semaphore;
};

struct timer_file {
    struct file file;
    struct timer timer;
    clockid_t clock;
};

static long take_count(uint64_t *count, uint64_t taken, void *bytes, size_t capacity) {
    if (capacity < sizeof taken) return -EINVAL;
    if (*count == 0) return -EAGAIN;
    memcpy(bytes, &taken, sizeof taken);
    /* A subtraction would leave a zero that carries the taint of all earlier counts. */
    if (*count == taken) *(volatile uint64_t *)count = 0;
    else *count -= taken;
    return sizeof taken;
}

static long read_event(struct file *file, void *bytes, size_t capacity, UNUSED int flags) {
    struct event_file *event = (struct event_file *)file;
    long result =
        take_count(&event->count, event->is_semaphore ? 1 : event->count, bytes, capacity);
    if (result > 0) file_changed(file);
    return result;
}

static long write_event(struct file *file, const void *bytes, size_t length, UNUSED int flags) {
    struct event_file *event = (struct event_file *)file;
    uint64_t added;
    if (length < sizeof added) return -EINVAL;
    memcpy(&added, bytes, sizeof added);
    if (added > HIGHEST_COUNT) return -EINVAL;
    if (added > HIGHEST_COUNT - event->count) return -EAGAIN;
    event->count += added;
    file_changed(file);
    return sizeof added;
}

static unsigned poll_event(struct file *file) {
    uint64_t count = ((struct event_file *)file)->count;
    return (count > 0 ? POLLIN : 0) | (count < HIGHEST_COUNT ? POLLOUT : 0);
}

static void close_event(struct file *file) {
    object_free(file, sizeof(struct event_file));
}

SYSCALL(eventfd2, unsigned count, int flags) {
    static const struct file_operations operations = {read_event, write_event, poll_event,
                                                      close_event};
    struct event_file *event =
        file_new(sizeof *event, &operations, O_RDWR | (flags & EFD_NONBLOCK));
    event->count = count;
    event->is_semaphore = flags & EFD_SEMAPHORE;
    return descriptor_open(&event->file, flags);
}

static long read_timer(struct file *file, void *bytes, size_t capacity, UNUSED int flags) {
    uint64_t *expiries = &((struct timer_file *)file)->timer.expiries;
    return take_count(expiries, *expiries, bytes, capacity);
}

static unsigned poll_timer(struct file *file) {
    return ((struct timer_file *)file)->timer.expiries > 0 ? POLLIN : 0;
}

static void close_timer(struct file *file) {
    timer_stop(&((struct timer_file *)file)->timer);
    object_free(file, sizeof(struct timer_file));
}

static void announce_expiry(struct timer *timer) {
    file_changed(&CONTAINER_OF(timer, struct timer_file, timer)->file);
}

static const struct file_operations timer_operations = {read_timer, NULL, poll_timer, close_timer};

static struct timer *timer_of(int fd) {
    struct file *file = file_of(fd);
    return file && file->operations == &timer_operations ? &((struct timer_file *)file)->timer
                                                         : NULL;
}

SYSCALL(timerfd_create, clockid_t clock, int flags) {
    struct timer_file *file = file_new(sizeof *file, &timer_operations, flags & TFD_NONBLOCK);
    file->clock = clock;
    file->timer.on_expiry = announce_expiry;
    return descriptor_open(&file->file, flags);
}

SYSCALL(timerfd_settime64, int fd, int flags, const struct itimerspec *setting,
        struct itimerspec *old) {
    struct timer *timer = timer_of(fd);
    if (!timer) return -EBADF;
    if (flags & TFD_TIMER_CANCEL_ON_SET) return unsupported("TFD_TIMER_CANCEL_ON_SET", EINVAL);
    clockid_t clock = CONTAINER_OF(timer, struct timer_file, timer)->clock;
    return timer_set(timer, clock, flags & TFD_TIMER_ABSTIME, setting, old);
}

SYSCALL(timerfd_gettime64, int fd, struct itimerspec *setting) {
    if (!timer_of(fd)) return -EBADF;
    *setting = timer_setting(timer_of(fd));
    return 0;
}
