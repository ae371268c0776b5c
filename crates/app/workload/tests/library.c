/* Uses each thing that the kit's guide says a guest has. */
#include <assert.h>
#include <contrail.h>
#include <errno.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

_Thread_local int answer = 40;

__attribute__((constructor)) static void construct(void) {
    answer++;
}

/* Blocks of many sizes must be aligned, must not overlap, and must keep their bytes as they grow. */
static void churn_heap(void) {
    static unsigned char *blocks[64];
    static size_t sizes[64];
    for (int round = 0; round < 2000; round++) {
        int slot = rand() % 64;
        for (size_t i = 0; i < sizes[slot]; i++) assert(blocks[slot][i] == slot);
        size_t size = 1 + rand() % (2 << rand() % 14);
        if (round % 2) {
            blocks[slot] = realloc(blocks[slot], size);
            assert(sizes[slot] == 0 || blocks[slot][0] == slot);
        } else {
            free(blocks[slot]);
            blocks[slot] = calloc(size, 1);
            assert(blocks[slot][size - 1] == 0);
        }
        assert((size_t)blocks[slot] % 16 == 0);
        memset(blocks[slot], slot, sizes[slot] = size);
    }
    void *volatile large = malloc(1 << 30), *volatile too_much = malloc(1 << 30);
    assert(large && !too_much);
}

int main(void) {
    char message[16];
    volatile double two = 2;
    contrail_recv(message, sizeof message);
    churn_heap();
    strtol("99999999999999999999", NULL, 10);
    printf("constructed %d %s %.3f time %d heap ok\n", answer, errno == ERANGE ? "range" : "?",
           sqrt(two), (int)time(NULL));
    assert(!"the last check");
}
