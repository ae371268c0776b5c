/* The five calls through which a guest meets the world: docs/spec/machine.md, section 1. */
#pragma once

#include <stdint.h>

/* Where `stdout` and `stderr` go, one output for each line. */
#define CONTRAIL_STDOUT 1u
#define CONTRAIL_STDERR 2u

struct contrail_message {
    uint32_t length; /* 0 once the traffic has ended. */
    uint32_t channel;
};

/* Moves up to `capacity` bytes of the oldest waiting message. Its rest comes with the next call. */
struct contrail_message contrail_recv(void *buffer, uint32_t capacity);

void contrail_send(const void *buffer, uint32_t length, uint32_t channel);

/* Nanoseconds since 1970. Each reading is an input. */
uint64_t contrail_clock(void);

/* The bytes are an input. */
void contrail_random(void *buffer, uint32_t length);

/* The fifth call is the C library's `exit`, or a return from `main`. */
