/* The calls for an ordinary process on a little-endian host, to compare a guest with its native
 * build. It reads a traffic file from standard input and writes every output to standard output. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "contrail.h"

static struct {
    uint64_t time;
    uint32_t channel;
    uint32_t unread;
} message;

static _Noreturn void fail(const char *reason) {
    fprintf(stderr, "%s\n", reason);
    exit(2);
}

__attribute__((constructor)) static void open_traffic(void) {
    static char input_buffer[1 << 16], output_buffer[1 << 16];
    setvbuf(stdin, input_buffer, _IOFBF, sizeof input_buffer);
    setvbuf(stdout, output_buffer, _IOFBF, sizeof output_buffer);
    char magic[8];
    if (fread(magic, sizeof magic, 1, stdin) != 1 || memcmp(magic, "TRAFFIC1", sizeof magic) != 0)
        fail("standard input is not a traffic file");
}

struct contrail_message contrail_recv(void *buffer, uint32_t capacity) {
    if (capacity == 0) return (struct contrail_message){0, 0};
    if (message.unread == 0) {
        size_t header = fread(&message, 1, sizeof message, stdin);
        if (header == 0) return (struct contrail_message){0, 0};
        if (header < sizeof message) fail("the traffic ends inside a message's header");
        if (message.unread == 0) fail("the traffic holds an empty message");
    }
    uint32_t length = capacity < message.unread ? capacity : message.unread;
    if (fread(buffer, length, 1, stdin) != 1) fail("the traffic ends inside a message");
    message.unread -= length;
    return (struct contrail_message){length, message.channel};
}

void contrail_send(const void *buffer, uint32_t length, uint32_t channel) {
    (void)channel;
    if (fwrite(buffer, 1, length, stdout) != length) fail("cannot write to standard output");
}

uint64_t contrail_clock(void) {
    return message.time;
}

/* SplitMix64, as the specification demands. */
void contrail_random(void *buffer, uint32_t length) {
    static uint64_t state;
    for (uint32_t done = 0; done < length; done += 8) {
        uint64_t value = state += 0x9E3779B97F4A7C15;
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
        value = (value ^ value >> 27) * 0x94D049BB133111EB;
        value ^= value >> 31;
        memcpy((char *)buffer + done, &value, length - done < 8 ? length - done : 8);
    }
}
