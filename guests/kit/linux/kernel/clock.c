/* The clocks. A guest cannot tell how long it has computed, so an earlier reading is no guide to
 * the time. Each of the program's readings, and each timeout, thus costs an input of the recording.
 */
#include "clock.h"

#include "threads.h"
#include "traffic.h"

static int64_t reading, wall_lead, cpu_start;
static bool is_recent;

int64_t clock_now(void) {
    if (traffic_is_live) clock_invalidate();
    return clock_recent();
}

int64_t clock_recent(void) {
    if (is_recent) return reading;
    reading = contrail_clock();
    is_recent = true;
    return reading;
}

void clock_invalidate(void) {
    is_recent = false;
}

int64_t clock_wall(void) {
    return clock_now() + wall_lead;
}

void clock_set_wall_lead(int64_t lead) {
    timers_follow_wall(lead - wall_lead);
    wall_lead = lead;
}

bool clock_is_wall(clockid_t clock) {
    return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ||
           clock == CLOCK_REALTIME_ALARM || clock == CLOCK_TAI;
}

static bool is_cpu(clockid_t clock) {
    return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

/* A guest cannot tell computing from waiting, so this counts both, from its first call. */
int64_t clock_cpu_time(void) {
    int64_t now = clock_now();
    if (cpu_start == 0) cpu_start = now;
    return now - cpu_start;
}

static int64_t later_by(int64_t time, int64_t span) {
    int64_t sum;
    return __builtin_add_overflow(time, span, &sum) ? NEVER : sum;
}

int64_t clock_after(int64_t span) {
    return span == NEVER ? NEVER : later_by(clock_now(), span);
}

int64_t clock_at(clockid_t clock, int64_t time) {
    if (time == NEVER) return NEVER;
    if (is_cpu(clock)) return clock_after(time - clock_cpu_time());
    return clock_is_wall(clock) ? later_by(time, -wall_lead) : time;
}

bool timespec_is_valid(const struct timespec *time) {
    return !time || (time->tv_sec >= 0 && time->tv_nsec >= 0 && time->tv_nsec < SECOND);
}

int64_t nanoseconds_of(const struct timespec *time) {
    return !time || time->tv_sec >= NEVER / SECOND ? NEVER : time->tv_sec * SECOND + time->tv_nsec;
}

struct timespec timespec_of(int64_t nanoseconds) {
    return (struct timespec){.tv_sec = nanoseconds / SECOND, .tv_nsec = nanoseconds % SECOND};
}

SYSCALL(clock_gettime64, clockid_t clock, struct timespec *time) {
    thread_note_reading();
    if (is_cpu(clock)) *time = timespec_of(clock_cpu_time());
    else *time = timespec_of(clock_is_wall(clock) ? clock_wall() : clock_now());
    return 0;
}

SYSCALL(clock_getres_time64, UNUSED clockid_t clock, struct timespec *resolution) {
    if (resolution) *resolution = timespec_of(1);
    return 0;
}

SYSCALL(clock_nanosleep_time64, clockid_t clock, int flags, const struct timespec *time,
        struct timespec *left) {
    if (!timespec_is_valid(time)) return -EINVAL;
    bool is_absolute = flags & TIMER_ABSTIME;
    int64_t value = nanoseconds_of(time);
    int64_t deadline = is_absolute ? clock_at(clock, value) : clock_after(value);
    current_thread->timeout.follows_wall = is_absolute && clock_is_wall(clock);
    long result = thread_wait(NULL, deadline);
    current_thread->timeout.follows_wall = false;
    if (result == -ETIMEDOUT) return 0;
    int64_t now = clock_now();
    if (left && !is_absolute) *left = timespec_of(MAX(deadline - now, 0));
    return -EINTR;
}
