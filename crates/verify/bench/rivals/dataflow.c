/* A forward query for Clang's DataFlowSanitizer: which output bytes did one channel's inputs touch?
 * It is linked into a native build with --wrap, and prints their number to standard error. */
#include <sanitizer/dfsan_interface.h>
#include <stdio.h>

#include "contrail.h"

/* The channel of the routing server's `leaked-card` incident. */
enum { SOURCE_CHANNEL = 103 };

struct contrail_message __real_contrail_recv(void *buffer, uint32_t capacity);
void __real_contrail_send(const void *buffer, uint32_t length, uint32_t channel);

static unsigned long touched;

struct contrail_message __wrap_contrail_recv(void *buffer, uint32_t capacity) {
    struct contrail_message message = __real_contrail_recv(buffer, capacity);
    dfsan_set_label(message.channel == SOURCE_CHANNEL, buffer, message.length);
    return message;
}

void __wrap_contrail_send(const void *buffer, uint32_t length, uint32_t channel) {
    if (dfsan_read_label(buffer, length))
        for (uint32_t offset = 0; offset < length; offset++)
            touched += dfsan_read_label((const char *)buffer + offset, 1) != 0;
    __real_contrail_send(buffer, length, channel);
}

__attribute__((destructor)) static void report(void) {
    fprintf(stderr, "%lu\n", touched);
}
