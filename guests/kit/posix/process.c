/* Arguments, time, signals, randomness and the log. Each function is weak, since portable programs
 * often bring their own. */
#include <contrail.h>
#include <errno.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/times.h>
#include <syslog.h>
#include <time.h>
#include <unistd.h>

#include "descriptors.h"

#define WEAK __attribute__((weak))
#define BILLION 1000000000LL

int __real_main(int count, char **arguments);

int __wrap_main(void) {
    /* A program may write to its arguments, so they are copied out of the constants. */
    static const char *const constants[] = {"guest", ARGUMENTS};
    enum { COUNT = sizeof constants / sizeof *constants };
    static char *arguments[COUNT + 1];
    for (int i = 0; i < COUNT; i++) arguments[i] = strdup(constants[i]);
    return __real_main(COUNT, arguments);
}

/* The run's clock never goes back, so it serves as every clock. */
WEAK int clock_gettime(clockid_t clock, struct timespec *time) {
    (void)clock;
    uint64_t now = contrail_clock();
    *time = (struct timespec){.tv_sec = now / BILLION, .tv_nsec = now % BILLION};
    return 0;
}

/* A guest cannot tell computing from waiting, so `clock` counts both, from its first call. */
WEAK clock_t times(struct tms *used) {
    static uint64_t first;
    uint64_t now = contrail_clock();
    if (first == 0) first = now;
    *used = (struct tms){.tms_utime = (now - first) / (BILLION / CLOCKS_PER_SEC)};
    return used->tms_utime;
}

static bool never(void *context) {
    (void)context;
    return false;
}

WEAK int nanosleep(const struct timespec *span, struct timespec *left) {
    if (span->tv_sec < 0 || span->tv_nsec < 0 || span->tv_nsec >= BILLION) return kit_fail(EINVAL);
    if (left) *left = (struct timespec){0};
    bool is_endless = span->tv_sec >= INT64_MAX / BILLION;
    return kit_wait(never, NULL, is_endless ? FOREVER : span->tv_sec * BILLION + span->tv_nsec);
}

WEAK int usleep(useconds_t microseconds) {
    return kit_wait(never, NULL, microseconds * 1000LL);
}

WEAK unsigned sleep(unsigned seconds) {
    kit_wait(never, NULL, seconds * BILLION);
    return 0;
}

WEAK int pause(void) {
    return kit_wait(never, NULL, FOREVER);
}

static struct sigaction actions[NSIG];

WEAK int sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    if (number <= 0 || number >= NSIG) return kit_fail(EINVAL);
    struct sigaction before = actions[number];
    if (action) actions[number] = *action;
    if (old) *old = before;
    return 0;
}

WEAK _sig_func_ptr signal(int number, _sig_func_ptr handler) {
    struct sigaction action = {.sa_handler = handler};
    return sigaction(number, &action, &action) < 0 ? SIG_ERR : action.sa_handler;
}

WEAK int raise(int number) {
    struct sigaction action;
    if (sigaction(number, NULL, &action) < 0) return -1;
    if (action.sa_handler == SIG_DFL) _exit(128 + number);
    if (action.sa_handler != SIG_IGN) action.sa_handler(number);
    return 0;
}

/* A signal arrives only inside a call that waits, so there is nothing to block. */
WEAK int sigprocmask(int how, const sigset_t *set, sigset_t *old) {
    (void)how, (void)set;
    if (old) *old = 0;
    return 0;
}

WEAK int kill(pid_t process, int number) {
    return process != getpid() ? kit_fail(ESRCH) : number ? raise(number) : 0;
}

WEAK ssize_t getrandom(void *bytes, size_t length, unsigned flags) {
    (void)flags;
    contrail_random(bytes, length);
    return length;
}

WEAK int getentropy(void *bytes, size_t length) {
    contrail_random(bytes, length);
    return 0;
}

WEAK long sysconf(int name) {
    if (name == _SC_OPEN_MAX) return FD_SETSIZE;
    if (name == _SC_PAGESIZE) return 4096;
    return name == _SC_NPROCESSORS_ONLN ? 1 : kit_fail(EINVAL);
}

WEAK int gethostname(char *name, size_t capacity) {
    return strlcpy(name, "localhost", capacity) < capacity ? 0 : kit_fail(ENAMETOOLONG);
}

WEAK void vsyslog(int priority, const char *format, va_list arguments) {
    (void)priority;
    vfprintf(stderr, format, arguments);
    fputc('\n', stderr);
}

WEAK void syslog(int priority, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsyslog(priority, format, arguments);
    va_end(arguments);
}
