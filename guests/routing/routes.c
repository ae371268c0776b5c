#include "routes.h"

#include <stdlib.h>

enum {
    CACHE_CAPACITY = 50000,
    /* A cached route is planned again when it is this old, or has become a quarter slower. */
    CACHE_SECONDS = 3600,
    /* A search gives up after queueing this many junctions, lest it hold up other requests. */
    SEARCH_LIMIT = 30000,
};

const char NO_ROUTE[] = "no route found";

static struct table cache;
/* The sentinel of a ring that orders the cached routes by their last use. */
static struct route ring = {.newer = &ring, .older = &ring};
static unsigned hits, searches, evictions;

/* A binary heap of the junctions to visit, with the least estimate first. */
static struct candidate {
    unsigned estimate;
    struct junction *junction;
} queue[SEARCH_LIMIT];
static unsigned queue_length;

static void push(struct candidate candidate) {
    unsigned hole = queue_length++;
    while (hole > 0 && queue[(hole - 1) / 2].estimate > candidate.estimate) {
        queue[hole] = queue[(hole - 1) / 2];
        hole = (hole - 1) / 2;
    }
    queue[hole] = candidate;
}

static struct junction *pop(void) {
    struct junction *first = queue[0].junction;
    struct candidate last = queue[--queue_length];
    unsigned hole = 0;
    for (unsigned child = 1; child < queue_length; child = 2 * hole + 1) {
        if (child + 1 < queue_length && queue[child + 1].estimate < queue[child].estimate) child++;
        if (queue[child].estimate >= last.estimate) break;
        queue[hole] = queue[child];
        hole = child;
    }
    queue[hole] = last;
    return first;
}

static void reach(struct junction *junction, unsigned seconds, const struct junction *goal) {
    junction->search = searches;
    junction->settled = false;
    junction->seconds = seconds;
    unsigned remaining = metres_between(junction, goal) / TOP_METRES_PER_SECOND;
    push((struct candidate){seconds + remaining, junction});
}

/* On success the route can be read backwards from `to`. */
static bool search(struct junction *from, struct junction *to) {
    unsigned queued = 1;
    searches++;
    queue_length = 0;
    reach(from, 0, to);
    while (queue_length > 0) {
        struct junction *here = pop();
        if (here == to) return true;
        if (here->settled) continue;
        here->settled = true;
        for (struct arc *arc = here->arcs; arc; arc = arc->next) {
            struct junction *next = arc->to;
            unsigned seconds = here->seconds + arc->seconds;
            if (arc->seconds == 0) continue;
            if (next->search == searches && (next->settled || next->seconds <= seconds)) continue;
            if (queued++ == SEARCH_LIMIT) return false;
            next->previous = here;
            next->arrival = arc;
            reach(next, seconds, to);
        }
    }
    return false;
}

static struct route *plan(struct junction *from, struct junction *to) {
    if (!search(from, to)) return NULL;
    unsigned count = 0;
    for (struct junction *junction = to; junction != from; junction = junction->previous) count++;
    struct route *route = allocate(sizeof *route + count * sizeof *route->arcs);
    route->from = from;
    route->to = to;
    route->planned_at = now;
    route->planned_seconds = route->seconds = to->seconds;
    route->arc_count = count;
    for (struct junction *junction = to; junction != from; junction = junction->previous) {
        route->arcs[--count] = junction->arrival;
        route->metres += junction->arrival->metres;
    }
    return route;
}

/* Brings the route's time up to date, and says whether it is still worth taking. */
static bool refresh(struct route *route) {
    unsigned seconds = 0;
    for (unsigned i = 0; i < route->arc_count; i++) {
        if (route->arcs[i]->seconds == 0) return false;
        seconds += route->arcs[i]->seconds;
    }
    route->seconds = seconds;
    return now - route->planned_at < CACHE_SECONDS &&
           seconds <= route->planned_seconds + route->planned_seconds / 4;
}

static void leave_ring(struct route *route) {
    route->newer->older = route->older;
    route->older->newer = route->newer;
}

static struct route *join_ring(struct route *route) {
    route->older = ring.older;
    route->newer = &ring;
    ring.older->newer = route;
    ring.older = route;
    return route;
}

static void forget(struct route *route) {
    leave_ring(route);
    table_remove(&cache, &route->entry);
    free(route);
}

const struct route *find_route(struct junction *from, struct junction *to) {
    unsigned hash = hash_numbers(from->number, to->number);
    struct route *route = (struct route *)table_chain(&cache, hash);
    while (route && (route->from != from || route->to != to))
        route = (struct route *)route->entry.next;
    if (route && refresh(route)) {
        hits++;
        leave_ring(route);
        return join_ring(route);
    }
    if (route) forget(route);

    route = plan(from, to);
    if (!route) return NULL;
    if (cache.count == CACHE_CAPACITY) {
        evictions++;
        forget(ring.newer);
    }
    table_insert(&cache, &route->entry, hash);
    return join_ring(route);
}

void print_route_counts(struct text *reply) {
    text_print(reply, " cached=%u hits=%u searches=%u evictions=%u", cache.count, hits, searches,
               evictions);
}

const char *handle_route(struct slice arguments, struct text *reply) {
    struct junction *from = take_junction(&arguments), *to = take_junction(&arguments);
    if (!from || !to) return UNKNOWN_JUNCTION;
    const struct route *route = find_route(from, to);
    if (!route) return NO_ROUTE;
    text_print(reply, "ROUTE seconds=%u metres=%u via %u", route->seconds, route->metres,
               from->number);
    for (unsigned i = 0; i < route->arc_count; i++)
        text_print(reply, " %u", route->arcs[i]->to->number);
    text_print(reply, "\n");
    return NULL;
}
