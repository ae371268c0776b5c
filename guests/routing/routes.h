/* Quickest routes, found by A* and kept in a cache. */
#pragma once

#include "roads.h"
#include "table.h"

struct route {
    struct entry entry;
    struct route *newer, *older;
    struct junction *from, *to;
    unsigned planned_at;
    unsigned planned_seconds;
    /* By the latest traffic reports. */
    unsigned seconds;
    unsigned metres;
    unsigned arc_count;
    struct arc *arcs[];
};

/* NULL if there is no open route within the search's reach. Valid until the next call. */
const struct route *find_route(struct junction *from, struct junction *to);
extern const char NO_ROUTE[];

void print_route_counts(struct text *reply);
handler handle_route;
