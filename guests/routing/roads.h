/* The road network, which clients load and keep up to date. */
#pragma once

#include "server.h"

/* No road may be faster, so that the straight line gives a lower bound on any journey. */
enum { TOP_METRES_PER_SECOND = 28 };

/* One direction of a road. Neither arcs nor junctions are ever freed. */
struct arc {
    struct arc *next;
    struct junction *to;
    unsigned metres;
    unsigned seconds; /* 0 while it is closed. */
};

struct junction {
    unsigned number;
    unsigned east, north; /* In metres. */
    char *name;
    struct arc *arcs;
    /* The rest belongs to the search numbered `search`, which saves clearing it each time. */
    unsigned search;
    bool settled;
    unsigned seconds;
    struct junction *previous;
    struct arc *arrival;
};

/* Takes a junction's number from the line; NULL if there is no such junction. */
struct junction *take_junction(struct slice *line);
extern const char UNKNOWN_JUNCTION[];

/* Never more than the straight line, and at most 30% less. */
unsigned metres_between(const struct junction *from, const struct junction *to);

handler handle_junction, handle_road, handle_traffic;
