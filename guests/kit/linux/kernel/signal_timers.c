/* Timers that send a signal: alarm, setitimer and timer_create. */
#include <sys/time.h>

#include "signals.h"

enum { MOST_TIMERS = 64 };

struct signal_timer {
    struct timer timer;
    /* As Linux takes it. */
    struct notification {
        union sigval value;
        int signal, method, thread_id;
    } notification;
    clockid_t clock;
};

/* Linux's `struct itimerval` for 32 bits. */
struct short_setting {
    struct short_time {
        long seconds, microseconds;
    } interval, value;
};

static void notify(struct timer *timer) {
    struct notification *how = &CONTAINER_OF(timer, struct signal_timer, timer)->notification;
    struct thread *thread = how->method == SIGEV_THREAD_ID ? thread_find(how->thread_id) : NULL;
    if (how->method == SIGEV_SIGNAL || thread)
        signal_send(thread, how->signal, (struct signal_cause){SI_TIMER, how->value, timer});
}

static struct signal_timer created[MOST_TIMERS];
static struct signal_timer alarm_timer = {
    {.on_expiry = notify}, {.signal = SIGALRM, .method = SIGEV_SIGNAL}, CLOCK_MONOTONIC};

static struct timer *timer_of(unsigned id) {
    return id < MOST_TIMERS && created[id].timer.on_expiry ? &created[id].timer : NULL;
}

SYSCALL(timer_create, clockid_t clock, const struct notification *how, int *id) {
    if (how && how->method != SIGEV_NONE && !signal_is_valid(how->signal)) return -EINVAL;
    for (*id = 0; *id < MOST_TIMERS; ++*id) {
        if (timer_of(*id)) continue;
        created[*id] = (struct signal_timer){
            {.on_expiry = notify}, how ? *how : alarm_timer.notification, clock};
        return 0;
    }
    return -EAGAIN;
}

SYSCALL(timer_settime64, int id, int flags, const struct itimerspec *setting,
        struct itimerspec *old) {
    if (!timer_of(id)) return -EINVAL;
    return timer_set(timer_of(id), created[id].clock, flags & TIMER_ABSTIME, setting, old);
}

SYSCALL(timer_gettime64, int id, struct itimerspec *setting) {
    if (!timer_of(id)) return -EINVAL;
    *setting = timer_setting(timer_of(id));
    return 0;
}

SYSCALL(timer_delete, int id) {
    if (!timer_of(id)) return -EINVAL;
    timer_stop(timer_of(id));
    timer_of(id)->on_expiry = NULL;
    return 0;
}

static struct short_time shortened(struct timespec time) {
    return (struct short_time){time.tv_sec, time.tv_nsec / MICROSECOND};
}

static struct timespec widened(struct short_time time) {
    return (struct timespec){.tv_sec = time.seconds, .tv_nsec = time.microseconds * MICROSECOND};
}

SYSCALL(setitimer, int which, const struct short_setting *setting, struct short_setting *old) {
    if (which != ITIMER_REAL) return unsupported("setitimer for CPU time", EINVAL);
    struct itimerspec wide = timer_setting(&alarm_timer.timer);
    if (old) *old = (struct short_setting){shortened(wide.it_interval), shortened(wide.it_value)};
    if (!setting) return 0;
    wide = (struct itimerspec){widened(setting->interval), widened(setting->value)};
    return timer_set(&alarm_timer.timer, alarm_timer.clock, false, &wide, NULL);
}

SYSCALL(getitimer, int which, struct short_setting *setting) {
    return __kit_call_setitimer(which, NULL, setting);
}
