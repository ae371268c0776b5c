/* The functions of the kit's kernel that the C library calls. */
#pragma once

long __kit_syscall(long number, long a, long b, long c, long d, long e, long f);

/* Starts a thread, and gives its ID. */
int __kit_spawn(int (*function)(void *), void *argument, void *stack, void *thread_pointer,
                int *cleared_at_exit);

/* Ends this thread, and then unmaps the memory that holds its stack. */
_Noreturn void __kit_exit_and_unmap(void *memory, unsigned size);

/* What is left of the thread's time slice. */
extern int __kit_ticks_left;
void __kit_end_slice(void);

/* Counts towards the thread's time slice, so that a loop that spins lets other threads run. */
static inline void __kit_tick(void) {
    if (__builtin_expect(--__kit_ticks_left <= 0, 0)) __kit_end_slice();
}

/* Copies a number by branches, which carry no taint. The kit's own books serve every client, so
 * what it enters there must not depend on the input of one. */
static inline unsigned __kit_untainted(unsigned number) {
    volatile unsigned copy = 0;
    for (unsigned bit = 1; number; number >>= 1, bit <<= 1)
        if (number & 1) copy |= bit;
    return copy;
}
