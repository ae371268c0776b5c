/* Signals come from the program itself, from its timers, from a stop, and from the end of the
 * traffic. A handler runs when its thread leaves the kernel. */
#pragma once

#include <signal.h>

#include "threads.h"

struct signal_cause {
    int code;
    union sigval value;
    /* NULL unless a timer sent it. */
    const struct timer *timer;
};

/* Those that wait for any thread to unblock them. */
extern uint64_t process_signals;

static inline bool signal_is_valid(int signal) {
    return signal >= 1 && signal <= 64;
}

static inline uint64_t signals_due(const struct thread *thread) {
    return (thread->pending_signals | process_signals) & ~thread->blocked_signals;
}

/* With no `thread`, it goes to any that does not block it. */
void signal_send(struct thread *thread, int signal, struct signal_cause cause);
/* Sends the SIGTERM of a stop. */
void signal_send_stop(void);
/* Whether the program has a handler for it, or waits for it. */
bool signal_is_wanted(int signal);
/* Runs the handlers that are due, and says whether an interrupted call should be made again. */
bool signals_deliver(void);
/* Like thread_wait, but if there is a `mask`, the thread blocks those signals meanwhile. */
long wait_with_mask(const void *awaited, int64_t deadline, const uint64_t *mask);
