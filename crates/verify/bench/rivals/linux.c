/* The calls for a RISC-V Linux process, so that qemu-riscv32 can run a guest with the same compiler,
 * C library and allocator as Contrail does. It reads a traffic file from standard input and writes
 * every output to standard output. It has only the calls that the routing server makes. */
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "contrail.h"

enum call { CALL_READ = 63, CALL_WRITE = 64, CALL_EXIT = 93, CALL_MMAP = 222 };
enum { BUFFER_BYTES = 1 << 16, READ_AND_WRITE = 3, FIXED_PRIVATE_ANONYMOUS = 0x32 };
/* QEMU puts the stack at 1 GiB. */
enum { HEAP_BYTES = 768 << 20 };

static struct {
    uint64_t time;
    uint32_t channel;
    uint32_t unread;
} message;

static char input[BUFFER_BYTES], output[BUFFER_BYTES];
static uint32_t input_start, input_end, output_end;

static int32_t call(enum call number, uint32_t w, uint32_t x, uint32_t y, uint32_t z) {
    register uint32_t a0 __asm__("a0") = w, a1 __asm__("a1") = x, a2 __asm__("a2") = y;
    register uint32_t a3 __asm__("a3") = z, a4 __asm__("a4") = -1, a5 __asm__("a5") = 0;
    register uint32_t a7 __asm__("a7") = number;
    __asm__ volatile("ecall" : "+r"(a0) : "r"(a1), "r"(a2), "r"(a3), "r"(a4), "r"(a5), "r"(a7) : "memory");
    return a0;
}

/* Returns 0 if the input ends first. */
static int take(void *buffer, uint32_t length) {
    for (char *next = buffer; length > 0;) {
        if (input_start == input_end) {
            int32_t count = call(CALL_READ, STDIN_FILENO, (uintptr_t)input, BUFFER_BYTES, 0);
            if (count <= 0) return 0;
            input_start = 0, input_end = count;
        }
        uint32_t part = length < input_end - input_start ? length : input_end - input_start;
        memcpy(next, input + input_start, part);
        next += part, input_start += part, length -= part;
    }
    return 1;
}

/* Standard output is a file, and the benchmark checks its digest, so a short write is noticed. */
static void flush(void) {
    call(CALL_WRITE, STDOUT_FILENO, (uintptr_t)output, output_end, 0);
    output_end = 0;
}

__attribute__((constructor)) static void begin(void) {
    extern char __heap_start[];
    call(CALL_MMAP, (uintptr_t)__heap_start, HEAP_BYTES, READ_AND_WRITE, FIXED_PRIVATE_ANONYMOUS);
    char magic[8];
    take(magic, sizeof magic);
}

struct contrail_message contrail_recv(void *buffer, uint32_t capacity) {
    if (message.unread == 0 && !take(&message, sizeof message)) return (struct contrail_message){0, 0};
    uint32_t length = capacity < message.unread ? capacity : message.unread;
    take(buffer, length);
    message.unread -= length;
    return (struct contrail_message){length, message.channel};
}

void contrail_send(const void *buffer, uint32_t length, uint32_t channel) {
    (void)channel;
    for (const char *next = buffer; length > 0;) {
        uint32_t part = length < BUFFER_BYTES - output_end ? length : BUFFER_BYTES - output_end;
        memcpy(output + output_end, next, part);
        next += part, output_end += part, length -= part;
        if (output_end == BUFFER_BYTES) flush();
    }
}

uint64_t contrail_clock(void) {
    return message.time;
}

/* The routing server draws once, so the start of the specification's stream is enough. */
void contrail_random(void *buffer, uint32_t length) {
    const uint64_t first_value = 0xE220A8397B1DCDAF;
    if (length > sizeof first_value) abort();
    memcpy(buffer, &first_value, length);
}

void abort(void) {
    _exit(EXIT_FAILURE);
}

void _exit(int code) {
    flush();
    for (;;) call(CALL_EXIT, code, 0, 0, 0);
}
