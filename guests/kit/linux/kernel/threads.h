/* Cooperative threads. A thread runs until it waits, or has used up its time slice. */
#pragma once

#include "clock.h"

/* Also the ID of the first thread. */
enum { PROCESS_ID = 2 };

struct thread {
    /* In the order of switch_context, in machine.S. */
    struct context {
        uintptr_t ra, sp, tp, saved[12];
    } context;
    /* All threads are in a ring. */
    struct thread *next;
    int id;
    int *cleared_at_exit;
    bool is_waiting;
    const void *awaited;
    long wait_result;
    struct timer timeout;
    uint64_t blocked_signals, pending_signals, awaited_signals;
    char name[16];
};

extern struct thread *current_thread;
extern unsigned thread_count;

/* Lets other threads run, and takes in traffic. Gives 0 once `awaited` is woken, and otherwise
 * -ETIMEDOUT, or -EINTR for a signal. Any address can be awaited. */
long thread_wait(const void *awaited, int64_t deadline);
/* Like thread_wait, for a call that Linux makes again after a signal, unless it has a deadline. */
long thread_wait_restartably(const void *awaited, int64_t deadline);
/* Wakes up to `limit` threads, and says how many there were. */
int threads_wake(const void *awaited, int limit);
void thread_end_wait(struct thread *thread, long result);
/* Takes in traffic that has come, without waiting, and lets other threads run. */
void thread_yield(void);
/* A call that might have waited did not. A loop of such calls must not keep traffic out. */
void thread_note_busy(void);
/* Counts a system call towards the slice. A signal that comes meanwhile is left to interrupt that
 * call, or a program that has just looked at its handler's flag could go on to wait for ever. */
void thread_note_call(void);
/* The program reads the clock, which may be all that it calls. */
void thread_note_reading(void);
struct thread *thread_find(int id);
