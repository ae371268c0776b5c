#include "threads.h"

#include <linux/futex.h>
#include <stdlib.h>

#include "memory.h"
#include "signals.h"
#include "streams.h"
#include "traffic.h"

/* A time slice is counted in system calls and atomic operations, since a guest cannot count its
 * instructions. Each slice that runs out adds a few events to the recording. */
enum { SLICE_TICKS = 16384, BUSY_CALL_TICKS = SLICE_TICKS / 32 };
/* A program that computes much between its calls would then hear of a stop too late. So in live
 * traffic the recorder is asked, once in so many system calls, whether the slice is overdue. The
 * clock would tell too, but the recording could not tell such readings from the program's own. */
enum { MOST_CALLS_BEFORE_CHECK = 8, MOST_CALLS_PER_CHECK = 16 };

void switch_context(struct context *from, const struct context *to);
void thread_entry(void);
_Noreturn void thread_main(int (*function)(void *), void *argument);

static void time_out(struct timer *timer) {
    thread_end_wait(CONTAINER_OF(timer, struct thread, timeout), -ETIMEDOUT);
}

static struct thread first_thread = {
    .next = &first_thread, .id = PROCESS_ID, .timeout.on_expiry = time_out};
struct thread *current_thread = &first_thread;
unsigned thread_count = 1;
int __kit_ticks_left = SLICE_TICKS;
static struct pace {
    int since_check, per_check;
} calls = {0, MOST_CALLS_BEFORE_CHECK}, readings = {0, MOST_CALLS_BEFORE_CHECK};

/* A thread that has exited stays in the ring, and on its stack, until another runs. */
static struct {
    struct thread *thread;
    void *memory;
    size_t size;
} exited;

static void free_exited_thread(void) {
    struct thread *thread = exited.thread;
    if (!thread) return;
    UNLINK(current_thread->next, thread, next);
    pages_free(exited.memory, whole_pages(exited.size));
    if (thread != &first_thread) object_free(thread, sizeof *thread);
    exited.thread = NULL;
}

/* Slices differ in length, or a loop that takes a lock might hold it at the end of every one. */
static void begin_slice(void) {
    static uint32_t noise;
    noise = noise * 1664525 + 1013904223;
    __kit_ticks_left = SLICE_TICKS - (noise >> 28);
    calls = (struct pace){0, MIN(calls.per_check, MOST_CALLS_BEFORE_CHECK)};
}

/* The traffic has ended, and every thread waits. */
static void terminate(void) {
    static bool was_signalled, is_exiting;
    /* The program has had its SIGTERM, and its time. */
    if (traffic_is_stopping) exit_process(128 + SIGKILL);
    if (!was_signalled && signal_is_wanted(SIGTERM)) {
        was_signalled = true;
        signal_send(NULL, SIGTERM, (struct signal_cause){.code = SI_USER});
        /* A program that blocks signals while it waits takes them once its wait times out. */
        if (process_signals && !traffic_is_live) timers_expire(timers_earliest());
        return;
    }
    if (is_exiting || thread_count > 1 || exited.thread) exit_process(0);
    is_exiting = true;
    thread_end_wait(current_thread, 0);
    exit(0);
}

/* Runs the next thread that is not waiting, which may be this one. */
static void schedule(void) {
    struct thread *from = current_thread, *to = from->next;
    for (; to->is_waiting; to = to->next) {
        if (to != from) continue;
        begin_slice();
        readings = (struct pace){0, MOST_CALLS_BEFORE_CHECK};
        if (traffic_has_ended) terminate();
        else traffic_wait();
    }
    if (to == from) return;
    current_thread = to;
    switch_context(&from->context, &to->context);
    free_exited_thread();
}

long thread_wait(const void *awaited, int64_t deadline) {
    struct thread *thread = current_thread;
    if (signals_due(thread)) return -EINTR;
    thread->is_waiting = true;
    thread->awaited = awaited;
    timer_start(&thread->timeout, deadline);
    schedule();
    return thread->wait_result;
}

long thread_wait_restartably(const void *awaited, int64_t deadline) {
    long result = thread_wait(awaited, deadline);
    return result == -EINTR && deadline == NEVER ? -ERESTART : result;
}

void thread_end_wait(struct thread *thread, long result) {
    if (!thread->is_waiting) return;
    thread->is_waiting = false;
    thread->awaited = NULL;
    thread->wait_result = result;
    timer_stop(&thread->timeout);
}

int threads_wake(const void *awaited, int limit) {
    int count = 0;
    struct thread *thread = current_thread;
    do {
        thread = thread->next;
        if (thread->awaited == awaited && count < limit) {
            thread_end_wait(thread, 0);
            count++;
        }
    } while (thread != current_thread);
    return count;
}

void thread_yield(void) {
    begin_slice();
    traffic_poll();
    schedule();
}

void thread_note_busy(void) {
    __kit_ticks_left -= BUSY_CALL_TICKS;
    if (__kit_ticks_left <= 0) thread_yield();
}

static void end_slice(void) {
    begin_slice();
    unread_tell();
    if (thread_count == 1 && timers_earliest() == NEVER) traffic_poll_if_live();
    else thread_yield();
}

void __kit_end_slice(void) {
    end_slice();
    signals_deliver();
}

/* Checks become rarer while they find that the slice has time left. */
static void check_slice(struct pace *pace, int most_per_check) {
    if (++pace->since_check < pace->per_check) return;
    *pace = (struct pace){0, MIN(2 * pace->per_check, most_per_check)};
    if (!traffic_is_overdue()) return;
    __kit_ticks_left = 0;
    pace->per_check = 1;
}

void thread_note_reading(void) {
    /* Some programs read the clock millions of times a second, which must add next to no events. */
    check_slice(&readings, INT_MAX / 2);
}

void thread_note_call(void) {
    check_slice(&calls, MOST_CALLS_PER_CHECK);
    if (--__kit_ticks_left <= 0) end_slice();
}

struct thread *thread_find(int id) {
    struct thread *thread = current_thread;
    do {
        if (thread->id == id) return thread;
        thread = thread->next;
    } while (thread != current_thread);
    return NULL;
}

int __kit_spawn(int (*function)(void *), void *argument, void *stack, void *thread_pointer,
                int *cleared_at_exit) {
    static int last_id = PROCESS_ID;
    struct thread *thread = object_new(sizeof *thread), *last = current_thread;
    thread->context = (struct context){.ra = (uintptr_t)thread_entry,
                                       .sp = (uintptr_t)stack & -16,
                                       .tp = (uintptr_t)thread_pointer,
                                       .saved = {(uintptr_t)function, (uintptr_t)argument}};
    thread->id = ++last_id;
    thread->cleared_at_exit = cleared_at_exit;
    thread->timeout.on_expiry = time_out;
    thread->blocked_signals = current_thread->blocked_signals;
    while (last->next != current_thread) last = last->next;
    last->next = thread;
    thread->next = current_thread;
    thread_count++;
    return thread->id;
}

void thread_main(int (*function)(void *), void *argument) {
    free_exited_thread();
    function(argument);
    __kit_exit_and_unmap(NULL, 0);
}

void __kit_exit_and_unmap(void *memory, size_t size) {
    struct thread *thread = current_thread;
    if (--thread_count == 0) exit_process(0);
    if (thread->cleared_at_exit) {
        *thread->cleared_at_exit = 0;
        threads_wake(thread->cleared_at_exit, 1);
    }
    thread->blocked_signals = UINT64_MAX;
    thread->is_waiting = true;
    exited.thread = thread;
    exited.memory = memory;
    exited.size = size;
    schedule();
    __builtin_unreachable();
}

SYSCALL(exit, int code) {
    if (thread_count == 1) exit_process(code);
    __kit_exit_and_unmap(NULL, 0);
}

SYSCALL(set_tid_address, int *cleared_at_exit) {
    current_thread->cleared_at_exit = cleared_at_exit;
    return current_thread->id;
}

SYSCALL(gettid, void) {
    return current_thread->id;
}

SYSCALL(sched_yield, void) {
    thread_note_busy();
    schedule();
    return 0;
}

SYSCALL(futex_time64, int *word, int operation, int value, const struct timespec *timeout) {
    switch (operation & FUTEX_CMD_MASK) {
    case FUTEX_WAIT:
        if (*word != value) return -EAGAIN;
        return thread_wait_restartably(word, clock_after(nanoseconds_of(timeout)));
    case FUTEX_WAIT_BITSET:
        if (*word != value) return -EAGAIN;
        clockid_t clock = operation & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        return thread_wait_restartably(word, clock_at(clock, nanoseconds_of(timeout)));
    case FUTEX_WAKE: return threads_wake(word, value);
    /* A waiter must expect to wake for no reason, so these may wake them all. */
    case FUTEX_WAKE_BITSET:
    case FUTEX_REQUEUE:
    case FUTEX_CMP_REQUEUE: return threads_wake(word, INT_MAX);
    default: return unsupported("futex, but for waiting and waking", ENOSYS);
    }
}
