/* A model of congestion whose dependency graph stays live and huge.
 *
 * A corridor is a row of cells. Each sensor reading adds to one cell, and the model then spreads
 * the load by averaging every cell with its neighbours, again and again. Each value feeds the
 * next, so no union is ever garbage. In a short corridor all cells soon depend on the same things;
 * in a long one the dependencies stay different, so merging equal sets helps only in part. */
#include <stdlib.h>

#include "../common/serve.h"

enum {
    CORRIDOR_COUNT = 4096,
    /* Corridors have from 64 to 4,096 cells, by their number. */
    SHORTEST_CORRIDOR = 64,
    CORRIDOR_LENGTHS = 7,
    UPDATES_PER_READING = 4096,
    FRACTION_BITS = 12,
};

static unsigned *corridors[CORRIDOR_COUNT];

/* Two cells a turn take twelve instructions, of which four are unions. */
static void spread(unsigned *cells, unsigned length) {
    unsigned *last_pair = cells + length - 2;
    unsigned even = cells[0], behind = even + even;
    for (; cells != last_pair; cells += 2) {
        unsigned odd = cells[1], between = even + odd;
        cells[0] = (behind + between) / 4;
        even = cells[2];
        behind = odd + even;
        cells[1] = (between + behind) / 4;
    }
    unsigned odd = cells[1];
    cells[0] = (behind + even + odd) / 4;
    cells[1] = (even + 3 * odd) / 4;
}

static bool handle(struct slice command, struct slice arguments, struct text *reply) {
    unsigned number, cell, vehicles;
    if (!take_number(&arguments, &number) || !take_number(&arguments, &cell)) return false;
    unsigned length = SHORTEST_CORRIDOR << number % CORRIDOR_LENGTHS;
    if (number >= CORRIDOR_COUNT || cell >= length) return false;
    if (!corridors[number]) corridors[number] = calloc(length, sizeof(unsigned));
    unsigned *cells = corridors[number];
    if (!cells) abort();

    if (slice_equals(command, "READ")) {
        text_print(reply, "LOAD %u\n", cells[cell]);
        return true;
    }
    if (!slice_equals(command, "SENSE") || !take_number(&arguments, &vehicles)) return false;
    cells[cell] += vehicles << FRACTION_BITS;
    for (unsigned done = 0; done < UPDATES_PER_READING; done += length) spread(cells, length);
    text_print(reply, "OK\n");
    return true;
}

int main(void) {
    serve(handle);
}
