/* What a program learns of its surroundings: one process of one ordinary user, on one processor. */
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <sys/utsname.h>

#include "descriptors.h"
#include "files.h"
#include "threads.h"

#define ALWAYS(name, result) \
    SYSCALL(name, void) {    \
        return result;       \
    }

ALWAYS(getpid, PROCESS_ID)
ALWAYS(getppid, 1)
ALWAYS(getpgid, PROCESS_ID)
ALWAYS(getsid, PROCESS_ID)
ALWAYS(setsid, -EPERM)
ALWAYS(waitid, -ECHILD)
ALWAYS(getuid, USER_ID)
ALWAYS(geteuid, USER_ID)
ALWAYS(getgid, USER_ID)
ALWAYS(getegid, USER_ID)
ALWAYS(getgroups, 0)
ALWAYS(setgroups, -EPERM)
/* Threads do not come this way. */
ALWAYS(clone, unsupported("fork", ENOSYS))

/* These have nothing to do where there is no paging, protection or other process. sync_file_range
 * promises nothing on Linux either. */
ALWAYS(fadvise64_64, 0)
ALWAYS(membarrier, 0)
ALWAYS(mlock, 0)
ALWAYS(mlockall, 0)
ALWAYS(msync, 0)
ALWAYS(munlock, 0)
ALWAYS(munlockall, 0)
ALWAYS(sched_setaffinity, 0)
ALWAYS(set_robust_list, 0)
ALWAYS(sync_file_range, 0)

SYSCALL(exit_group, int code) {
    exit_process(code);
}

/* It is only remembered, since no fault reaches a handler. */
SYSCALL(sigaltstack, const stack_t *stack, stack_t *old) {
    static stack_t current = {.ss_flags = SS_DISABLE};
    stack_t before = current;
    if (stack) current = *stack;
    if (old) *old = before;
    return 0;
}

static int niceness;

SYSCALL(getpriority, void) {
    return NZERO - niceness;
}

SYSCALL(setpriority, UNUSED int which, UNUSED int who, int wanted) {
    niceness = MAX(-NZERO, MIN(wanted, NZERO - 1));
    return 0;
}

SYSCALL(setuid, int user) {
    return user == USER_ID ? 0 : -EPERM;
}

SYSCALL(setgid, int group) {
    return group == USER_ID ? 0 : -EPERM;
}

SYSCALL(uname, struct utsname *names) {
    *names = (struct utsname){.sysname = "Linux",
                              .nodename = "localhost",
                              .release = "6.1.0",
                              .version = "Contrail",
                              .machine = "riscv32"};
    return 0;
}

SYSCALL(sysinfo, struct sysinfo *facts) {
    /* musl's structure is longer than Linux's. */
    memset(facts, 0, offsetof(struct sysinfo, mem_unit));
    facts->totalram = facts->freeram = MEMORY_END / PAGE_BYTES;
    facts->mem_unit = PAGE_BYTES;
    facts->procs = 1;
    return 0;
}

SYSCALL(sched_getaffinity, UNUSED int thread, size_t size, uint32_t *processors) {
    if (size < sizeof *processors) return -EINVAL;
    *processors = 1;
    return sizeof *processors;
}

/* A new limit is remembered. Only that of descriptors is enforced. */
SYSCALL(prlimit64, UNUSED int process, unsigned resource, const struct rlimit *limit,
        struct rlimit *old) {
    static struct rlimit limits[RLIM_NLIMITS] = {
        [RLIMIT_NOFILE] = {MOST_DESCRIPTORS, MOST_DESCRIPTORS},
        [RLIMIT_STACK] = {MAIN_STACK_BYTES, MAIN_STACK_BYTES},
    };
    static bool is_set[RLIM_NLIMITS] = {[RLIMIT_NOFILE] = true, [RLIMIT_STACK] = true};
    if (resource >= RLIM_NLIMITS) return -EINVAL;
    if (old)
        *old = is_set[resource] ? limits[resource] : (struct rlimit){RLIM_INFINITY, RLIM_INFINITY};
    if (limit) {
        limits[resource] = *limit;
        is_set[resource] = true;
        descriptor_limit = MIN(limits[RLIMIT_NOFILE].rlim_cur, MOST_DESCRIPTORS);
    }
    return 0;
}

SYSCALL(getrusage, int who, long fields[18]) {
    int64_t used = who == RUSAGE_CHILDREN ? 0 : clock_cpu_time();
    memset(fields, 0, 18 * sizeof *fields);
    fields[0] = used / SECOND;
    fields[1] = used % SECOND / MICROSECOND;
    return 0;
}

SYSCALL(times, struct tms *used) {
    clock_t ticks = clock_cpu_time() / (10 * MILLISECOND);
    if (used) *used = (struct tms){.tms_utime = ticks};
    return ticks;
}

SYSCALL(prctl, int option, char *name) {
    switch (option) {
    case PR_SET_NAME: strlcpy(current_thread->name, name, sizeof current_thread->name); return 0;
    case PR_GET_NAME: strcpy(name, current_thread->name); return 0;
    case PR_SET_DUMPABLE:
    case PR_SET_THP_DISABLE: return 0;
    default: return unsupported("this option of prctl", EINVAL);
    }
}
