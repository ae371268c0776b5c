/* Time and timers. The run's clock is the monotonic one. It counts nanoseconds since 1970, but does
 * not follow when the wall clock is set. */
#pragma once

#include <time.h>

#include "kernel.h"

#define NEVER INT64_MAX
#define MICROSECOND 1000LL
#define MILLISECOND 1000000LL
#define SECOND 1000000000LL

/* All zeros, but for `on_expiry`, is a timer that is stopped. */
struct timer {
    void (*on_expiry)(struct timer *);
    bool is_running;
    int64_t deadline;
    /* Its deadline is a time of day, and so moves when the wall clock is set. */
    bool follows_wall;
    /* 0 unless it repeats. */
    int64_t interval;
    uint64_t expiries;
    struct timer *next;
};

/* clock.c */
int64_t clock_now(void);
/* A reading since the last wait. It may be long past, so no deadline may be counted from it. */
int64_t clock_recent(void);
/* The guest has waited. */
void clock_invalidate(void);
int64_t clock_wall(void);
void clock_set_wall_lead(int64_t lead);
bool clock_is_wall(clockid_t clock);
/* When `clock` will show `time`. NEVER gives NEVER. */
int64_t clock_at(clockid_t clock, int64_t time);
int64_t clock_cpu_time(void);
/* When `span` will have passed. NEVER gives NEVER. */
int64_t clock_after(int64_t span);
bool timespec_is_valid(const struct timespec *time);
/* NULL gives NEVER, and so does a time that is too far off. */
int64_t nanoseconds_of(const struct timespec *time);
struct timespec timespec_of(int64_t nanoseconds);

/* timers.c */
void timer_start(struct timer *timer, int64_t deadline);
void timer_stop(struct timer *timer);
struct itimerspec timer_setting(const struct timer *timer);
long timer_set(struct timer *timer, clockid_t clock, bool is_absolute,
               const struct itimerspec *setting, struct itimerspec *old);
void timers_follow_wall(int64_t step);
int64_t timers_earliest(void);
void timers_expire(int64_t now);
