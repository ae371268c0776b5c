#pragma once
#pragma GCC system_header

#include_next <signal.h>

/* Accepted, but the one signal that arrives, SIGTERM, always interrupts the call that waits. */
#define SA_RESTART 0x10000000
