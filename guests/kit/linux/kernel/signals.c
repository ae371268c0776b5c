#include "signals.h"

#include "memory.h"
#include "traffic.h"

#define BIT(signal) (1ULL << ((signal)-1))
#define IGNORED_BY_DEFAULT (BIT(SIGCHLD) | BIT(SIGCONT) | BIT(SIGURG) | BIT(SIGWINCH))
#define CRASHES \
    (BIT(SIGABRT) | BIT(SIGBUS) | BIT(SIGFPE) | BIT(SIGILL) | BIT(SIGSEGV) | BIT(SIGTRAP))
/* musl's pthread_cancel sends this, and the call that it interrupts must fail. */
enum { SIGNAL_CANCEL = 33 };
enum { FIRST_REAL_TIME_SIGNAL = 32, ANY_THREAD = 0 };

/* As musl passes it. */
struct action {
    void (*handler)(int);
    unsigned long flags;
#ifdef SA_RESTORER
    void (*restorer)(void);
#endif
    uint64_t mask;
} __attribute__((packed, aligned(4)));

uint64_t process_signals;
static struct action actions[_NSIG];
/* Every signal that is pending, oldest first. The sets of bits say the same in short. */
static struct pending {
    int signal, thread_id;
    struct signal_cause cause;
    struct pending *next;
} * queue;

static bool is_ignored(int signal) {
    void (*handler)(int) = actions[signal].handler;
    return handler == SIG_IGN || (handler == SIG_DFL && BIT(signal) & IGNORED_BY_DEFAULT);
}

static bool accepts(const struct thread *thread, int signal) {
    return (~thread->blocked_signals | thread->awaited_signals) & BIT(signal);
}

/* The first thread is preferred, as in Linux. */
static struct thread *recipient_of(int signal) {
    struct thread *first = thread_find(PROCESS_ID);
    if (!first) first = current_thread;
    struct thread *thread = first;
    do {
        if (accepts(thread, signal)) return thread;
        thread = thread->next;
    } while (thread != first);
    return NULL;
}

/* The link to the next such signal, or the queue's end. */
static struct pending **find_pending(struct pending **link, int signal, int thread_id) {
    while (*link && ((*link)->signal != signal || (*link)->thread_id != thread_id))
        link = &(*link)->next;
    return link;
}

/* Only a real-time signal can be pending more than once, and only once for each timer. */
static void enqueue(int signal, int thread_id, struct signal_cause cause) {
    struct pending **link = find_pending(&queue, signal, thread_id);
    for (; *link; link = find_pending(&(*link)->next, signal, thread_id))
        if (signal < FIRST_REAL_TIME_SIGNAL || (cause.timer && cause.timer == (*link)->cause.timer))
            return;
    *link = object_new(sizeof **link);
    **link = (struct pending){signal, thread_id, cause, NULL};
}

void signal_send(struct thread *thread, int signal, struct signal_cause cause) {
    if (!thread) thread = recipient_of(signal);
    if (thread && !(thread->blocked_signals & BIT(signal)) && is_ignored(signal)) return;
    enqueue(signal, thread ? thread->id : ANY_THREAD, cause);
    *(thread ? &thread->pending_signals : &process_signals) |= BIT(signal);
    if (thread && accepts(thread, signal)) thread_end_wait(thread, -EINTR);
}

/* No exit handler runs, as on Linux. A stop is no failure, and so its SIGTERM gives the code 0. */
static _Noreturn void die_of(int signal) {
    /* A fault shows where the program crashed. */
    if (BIT(signal) & CRASHES) machine_fault();
    exit_process(signal == SIGTERM && traffic_is_stopping ? 0 : 128 + signal);
}

void signal_send_stop(void) {
    struct thread *thread = recipient_of(SIGTERM);
    bool is_fatal = actions[SIGTERM].handler == SIG_DFL;
    /* It must not wait for that thread's turn. */
    if (thread && is_fatal && !(thread->awaited_signals & BIT(SIGTERM))) die_of(SIGTERM);
    signal_send(NULL, SIGTERM, (struct signal_cause){.code = SI_USER});
}

bool signal_is_wanted(int signal) {
    struct thread *thread = recipient_of(signal);
    bool has_handler = actions[signal].handler != SIG_DFL && actions[signal].handler != SIG_IGN;
    return has_handler || (thread && thread->awaited_signals & BIT(signal));
}

/* Takes the lowest of `signals`, all of which are pending. */
static siginfo_t take(uint64_t signals) {
    int signal = __builtin_ctzll(signals) + 1;
    bool is_own = current_thread->pending_signals & BIT(signal);
    int thread_id = is_own ? current_thread->id : ANY_THREAD;
    struct pending **link = find_pending(&queue, signal, thread_id), *taken = *link;
    *link = taken->next;
    if (!*find_pending(link, signal, thread_id))
        *(is_own ? &current_thread->pending_signals : &process_signals) &= ~BIT(signal);
    siginfo_t information = {.si_signo = signal, .si_code = taken->cause.code};
    information.si_value = taken->cause.value;
    object_free(taken, sizeof *taken);
    return information;
}

static void run_handler(siginfo_t *information) {
    int signal = information->si_signo;
    struct action action = actions[signal];
    if (action.handler == SIG_DFL) die_of(signal);
    if (action.flags & SA_RESETHAND) actions[signal].handler = SIG_DFL;
    uint64_t *blocked = &current_thread->blocked_signals;
    ucontext_t context = {0};
    memcpy(&context.uc_sigmask, blocked, sizeof *blocked);
    *blocked |= action.mask | (action.flags & SA_NODEFER ? 0 : BIT(signal));
    struct sigaction either = {.sa_handler = action.handler};
    if (action.flags & SA_SIGINFO) either.sa_sigaction(signal, information, &context);
    else either.sa_handler(signal);
    memcpy(blocked, &context.uc_sigmask, sizeof *blocked);
}

bool signals_deliver(void) {
    /* Once the traffic has ended, a call that is made again could never finish. After a stop it
     * must not, since the program could take its failure for the end of a message. */
    bool restarts = !traffic_has_ended || traffic_is_stopping;
    while (signals_due(current_thread)) {
        siginfo_t information = take(signals_due(current_thread));
        int signal = information.si_signo;
        if (is_ignored(signal)) continue;
        if (!(actions[signal].flags & SA_RESTART) || signal == SIGNAL_CANCEL) restarts = false;
        run_handler(&information);
    }
    return restarts;
}

long wait_with_mask(const void *awaited, int64_t deadline, const uint64_t *mask) {
    if (!mask) return thread_wait(awaited, deadline);
    uint64_t before = current_thread->blocked_signals;
    current_thread->blocked_signals = *mask;
    long result = thread_wait(awaited, deadline);
    if (result == -EINTR) signals_deliver();
    current_thread->blocked_signals = before;
    return result;
}

SYSCALL(rt_sigaction, int signal, const struct action *action, struct action *old) {
    if (!signal_is_valid(signal) || (action && (signal == SIGKILL || signal == SIGSTOP)))
        return -EINVAL;
    struct action before = actions[signal];
    if (action) actions[signal] = *action;
    if (old) *old = before;
    return 0;
}

SYSCALL(rt_sigprocmask, int how, const uint64_t *signals, uint64_t *old) {
    /* A signal that was given to this thread must not be held back from the others. */
    signals_deliver();
    uint64_t *blocked = &current_thread->blocked_signals, before = *blocked;
    if (signals) {
        if (how == SIG_BLOCK) *blocked |= *signals;
        else if (how == SIG_UNBLOCK) *blocked &= ~*signals;
        else if (how == SIG_SETMASK) *blocked = *signals;
        else return -EINVAL;
        *blocked &= ~BIT(SIGKILL);
    }
    if (old) *old = before;
    return 0;
}

SYSCALL(rt_sigpending, uint64_t *signals) {
    *signals = current_thread->pending_signals | process_signals;
    return 0;
}

SYSCALL(rt_sigsuspend, const uint64_t *mask) {
    return wait_with_mask(NULL, NEVER, mask);
}

SYSCALL(rt_sigtimedwait_time64, const uint64_t *signals, siginfo_t *result,
        const struct timespec *timeout) {
    struct thread *thread = current_thread;
    long outcome = -ETIMEDOUT;
    if (!((thread->pending_signals | process_signals) & *signals) && nanoseconds_of(timeout) > 0) {
        thread->awaited_signals = *signals;
        outcome = thread_wait(NULL, clock_after(nanoseconds_of(timeout)));
        thread->awaited_signals = 0;
    }
    uint64_t arrived = (thread->pending_signals | process_signals) & *signals;
    if (!arrived) return outcome == -ETIMEDOUT ? -EAGAIN : -EINTR;
    siginfo_t information = take(arrived);
    if (result) *result = information;
    return information.si_signo;
}

static long send_checked(struct thread *thread, int signal) {
    if (signal == 0) return 0;
    if (!signal_is_valid(signal)) return -EINVAL;
    signal_send(thread, signal, (struct signal_cause){.code = thread ? SI_TKILL : SI_USER});
    return 0;
}

SYSCALL(kill, int process, int signal) {
    bool is_own = process == PROCESS_ID || process == -PROCESS_ID || process == 0;
    return is_own ? send_checked(NULL, signal) : -ESRCH;
}

SYSCALL(tkill, int id, int signal) {
    return thread_find(id) ? send_checked(thread_find(id), signal) : -ESRCH;
}

SYSCALL(tgkill, int process, int id, int signal) {
    return process == PROCESS_ID ? __kit_call_tkill(id, signal) : -ESRCH;
}
