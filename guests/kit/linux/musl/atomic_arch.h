/* Takes the place of musl's header. Threads switch only inside the kernel, so plain code is atomic.
 */
#include "entries.h"

#define a_cas a_cas
static inline int a_cas(volatile int *word, int expected, int desired) {
    __kit_tick();
    __asm__ volatile("" ::: "memory");
    int old = *word;
    if (old == expected) *word = desired;
    __asm__ volatile("" ::: "memory");
    return old;
}

#define a_spin __kit_tick
