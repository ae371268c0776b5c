/* The kit's kernel: Linux's system calls, made inside the guest out of the machine's five calls.
 *
 * It is ordinary code that is linked into the program, so it is recorded, replayed and tainted like
 * the rest. It never uses the program's malloc, and takes no locks: a thread runs until it waits. A
 * function that can fail gives a negative errno, as in Linux. -ERESTART stands for an EINTR after
 * which a handler with SA_RESTART has the call made again. */
#pragma once

#include <contrail.h>
#include <errno.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/param.h>
#include <sys/syscall.h>

#include "../musl/entries.h"

/* Defines a system call. dispatch.c finds it by its name. It may leave out its last parameters. */
#define SYSCALL(name, ...)                                     \
    _Static_assert(SYS_##name >= 0, "Linux has no such call"); \
    long __kit_call_##name(__VA_ARGS__);                       \
    long __kit_call_##name(__VA_ARGS__)

/* Returns from the function if `call` fails. */
#define TRY(call)                        \
    do {                                 \
        long outcome = (call);           \
        if (outcome < 0) return outcome; \
    } while (0)

#define UNUSED __attribute__((unused))
#define CONTAINER_OF(pointer, type, member) ((type *)((char *)(pointer)-offsetof(type, member)))

/* Takes `item` out of the list that begins at `head`, and is linked by the field `next`. */
#define UNLINK(head, item, next)                       \
    do {                                               \
        __typeof__(item) *link = &(head);              \
        while (*link != (item)) link = &(*link)->next; \
        *link = (item)->next;                          \
    } while (0)

/* Tells the recorder, once for each `name`, what the program tried. Gives `-error`. */
long unsupported(const char *name, int error);

/* Ends the connections as Linux would, and then the run. */
_Noreturn void exit_process(int code);

/* Says why on standard error, and ends the run with a fault. */
_Noreturn void panic(const char *message);

/* machine.S */
_Noreturn void machine_exit(int code);
_Noreturn void machine_fault(void);
struct contrail_message machine_recv(void *buffer, uint32_t capacity);
