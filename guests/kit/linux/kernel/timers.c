/* The running timers, in the order of their deadlines. */
#include "clock.h"

static struct timer *running;

void timer_start(struct timer *timer, int64_t deadline) {
    timer_stop(timer);
    if (deadline == NEVER) return;
    struct timer **link = &running;
    while (*link && (*link)->deadline <= deadline) link = &(*link)->next;
    timer->is_running = true;
    timer->deadline = deadline;
    timer->next = *link;
    *link = timer;
}

void timer_stop(struct timer *timer) {
    if (timer->is_running) UNLINK(running, timer, next);
    timer->is_running = false;
}

struct itimerspec timer_setting(const struct timer *timer) {
    struct itimerspec setting = {.it_interval = timespec_of(timer->interval)};
    if (timer->is_running) {
        int64_t left = timer->deadline - clock_now();
        setting.it_value = timespec_of(MAX(left, MICROSECOND));
    }
    return setting;
}

long timer_set(struct timer *timer, clockid_t clock, bool is_absolute,
               const struct itimerspec *setting, struct itimerspec *old) {
    if (!timespec_is_valid(&setting->it_value) || !timespec_is_valid(&setting->it_interval))
        return -EINVAL;
    int64_t value = nanoseconds_of(&setting->it_value);
    int64_t interval = nanoseconds_of(&setting->it_interval);
    if (old) *old = timer_setting(timer);
    timer->interval = interval < NEVER / 2 ? interval : 0;
    timer->expiries = 0;
    timer->follows_wall = is_absolute && clock_is_wall(clock);
    if (value == 0) timer_stop(timer);
    else timer_start(timer, is_absolute ? clock_at(clock, value) : clock_after(value));
    return 0;
}

void timers_follow_wall(int64_t step) {
    struct timer *rest = running;
    running = NULL;
    while (rest) {
        struct timer *timer = rest;
        rest = timer->next;
        timer->is_running = false;
        bool moves = timer->follows_wall && timer->deadline < NEVER / 2;
        timer_start(timer, moves ? timer->deadline - step : timer->deadline);
    }
}

int64_t timers_earliest(void) {
    return running ? running->deadline : NEVER;
}

void timers_expire(int64_t now) {
    while (running && running->deadline <= now) {
        struct timer *timer = running;
        int64_t count = timer->interval ? 1 + (now - timer->deadline) / timer->interval : 1;
        timer->expiries += count;
        timer_start(timer, timer->interval ? timer->deadline + count * timer->interval : NEVER);
        timer->on_expiry(timer);
    }
}
