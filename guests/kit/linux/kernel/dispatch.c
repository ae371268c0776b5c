/* Finds the function for a system call. */
#include "kernel.h"
#include "signals.h"
#include "threads.h"
#include "traffic.h"

/* Every argument is passed in a register, so a function with fewer can be called as one of these.
 */
typedef long handler(long, long, long, long, long, long);

/* call_names.h lists all of Linux's calls. Those that no file defines are null. */
#define CALL(name) __attribute__((weak)) handler __kit_call_##name;
#include "call_names.h"
#undef CALL

static const struct {
    handler *handle;
    const char *name;
} calls[] = {
#define CALL(name) [SYS_##name] = {__kit_call_##name, #name},
#include "call_names.h"
};

long __kit_syscall(long number, long a, long b, long c, long d, long e, long f) {
    if ((size_t)number >= sizeof calls / sizeof *calls || !calls[number].name)
        return unsupported("a call that Linux does not have", ENOSYS);
    if (!calls[number].handle) return unsupported(calls[number].name, ENOSYS);
    thread_note_call();
    for (;;) {
        long result = calls[number].handle(a, b, c, d, e, f);
        bool restarts = signals_due(current_thread) && signals_deliver();
        if (result != -ERESTART) return result;
        if (!restarts) return -EINTR;
    }
}

long unsupported(const char *name, int error) {
    static const char *told[sizeof calls / sizeof *calls];
    const char **entry = told;
    while (*entry && *entry != name) entry++;
    if (!*entry) traffic_request("unsupported %s\n", name);
    *entry = name;
    return -error;
}

void panic(const char *message) {
    contrail_send(message, strlen(message), CONTRAIL_STDERR);
    machine_fault();
}
