/* The calls, and what the C library needs of an operating system. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

#include "contrail.h"

enum call { CALL_EXIT, CALL_RECV, CALL_SEND, CALL_CLOCK, CALL_RANDOM };

static inline struct contrail_message call(enum call number, uint32_t x, uint32_t y, uint32_t z) {
    register uint32_t a0 __asm__("a0") = x, a1 __asm__("a1") = y, a2 __asm__("a2") = z;
    register uint32_t a7 __asm__("a7") = number;
    __asm__ volatile("ecall" : "+r"(a0), "+r"(a1) : "r"(a2), "r"(a7) : "memory");
    return (struct contrail_message){a0, a1};
}

struct contrail_message contrail_recv(void *buffer, uint32_t capacity) {
    return call(CALL_RECV, (uintptr_t)buffer, capacity, 0);
}

void contrail_send(const void *buffer, uint32_t length, uint32_t channel) {
    call(CALL_SEND, (uintptr_t)buffer, length, channel);
}

uint64_t contrail_clock(void) {
    uint64_t now;
    call(CALL_CLOCK, (uintptr_t)&now, 0, 0);
    return now;
}

void contrail_random(void *buffer, uint32_t length) {
    call(CALL_RANDOM, (uintptr_t)buffer, length, 0);
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    (void)zone;
    uint64_t now = contrail_clock();
    time->tv_sec = now / 1000000000;
    time->tv_usec = now % 1000000000 / 1000;
    return 0;
}

/* A longer line is sent in several pieces. */
enum { LINE_CAPACITY = 1024 };

struct stream {
    FILE file;
    uint32_t channel;
    uint32_t length;
    char line[LINE_CAPACITY];
};

static int flush(FILE *file) {
    struct stream *stream = (struct stream *)file;
    contrail_send(stream->line, stream->length, stream->channel);
    stream->length = 0;
    return 0;
}

static int put(char byte, FILE *file) {
    struct stream *stream = (struct stream *)file;
    stream->line[stream->length++] = byte;
    if (byte == '\n' || stream->length == LINE_CAPACITY) flush(file);
    return (unsigned char)byte;
}

static struct stream streams[] = {
    {.file = FDEV_SETUP_STREAM(put, NULL, flush, _FDEV_SETUP_WRITE), .channel = CONTRAIL_STDOUT},
    {.file = FDEV_SETUP_STREAM(put, NULL, flush, _FDEV_SETUP_WRITE), .channel = CONTRAIL_STDERR},
};
FILE *const stdout = &streams[0].file;
FILE *const stderr = &streams[1].file;

void _exit(int code) {
    flush(stdout);
    flush(stderr);
    for (;;) call(CALL_EXIT, code, 0, 0);
}

/* Ends the run with a fault, so that the recording shows a crash and where it happened. */
void abort(void) {
    for (;;) __asm__ volatile("ebreak");
}
