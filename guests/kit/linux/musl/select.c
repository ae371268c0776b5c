/* On Linux, select leaves the time that is left in its timeout. musl's own hides that. */
#include <errno.h>
#include <sys/select.h>
#include <time.h>

#include "syscall.h"

enum { MICROSECONDS_EACH_SECOND = 1000000, NANOSECONDS_EACH_MICROSECOND = 1000 };

int select(int limit, fd_set *restrict readers, fd_set *restrict writers, fd_set *restrict urgent,
           struct timeval *restrict timeout) {
    if (!timeout) return syscall_cp(SYS_pselect6_time64, limit, readers, writers, urgent, 0, 0);
    if (timeout->tv_sec < 0 || timeout->tv_usec < 0) return __syscall_ret(-EINVAL);
    struct timespec left = {.tv_sec = timeout->tv_sec};
    time_t seconds;
    if (!__builtin_add_overflow(left.tv_sec, timeout->tv_usec / MICROSECONDS_EACH_SECOND, &seconds))
        left.tv_sec = seconds;
    left.tv_nsec = timeout->tv_usec % MICROSECONDS_EACH_SECOND * NANOSECONDS_EACH_MICROSECOND;
    int result = syscall_cp(SYS_pselect6_time64, limit, readers, writers, urgent, &left, 0);
    *timeout = (struct timeval){left.tv_sec, left.tv_nsec / NANOSECONDS_EACH_MICROSECOND};
    return result;
}
