#include "roads.h"

#include <stdlib.h>

/* The limit on a road's time keeps the sums of a search within 32 bits. */
enum { JUNCTION_LIMIT = 1 << 17, ROAD_SECONDS_LIMIT = 86400, METRES_LIMIT = 10000000 };

const char UNKNOWN_JUNCTION[] = "unknown junction";

static struct junction *junctions[JUNCTION_LIMIT];

struct junction *take_junction(struct slice *line) {
    unsigned number;
    return take_number(line, &number) && number < JUNCTION_LIMIT ? junctions[number] : NULL;
}

static unsigned difference(unsigned a, unsigned b) {
    return a > b ? a - b : b - a;
}

unsigned metres_between(const struct junction *from, const struct junction *to) {
    unsigned east = difference(from->east, to->east), north = difference(from->north, to->north);
    unsigned straight = east > north ? east : north, diagonal = (east + north) * 7 / 10;
    return straight > diagonal ? straight : diagonal;
}

static struct arc *find_arc(const struct junction *from, const struct junction *to) {
    struct arc *arc = from->arcs;
    while (arc && arc->to != to) arc = arc->next;
    return arc;
}

static void add_arc(struct junction *from, struct junction *to, unsigned metres, unsigned seconds) {
    struct arc *arc = allocate(sizeof *arc);
    *arc = (struct arc){from->arcs, to, metres, seconds};
    from->arcs = arc;
}

static const char *check_speed(unsigned metres, unsigned seconds) {
    if (seconds > ROAD_SECONDS_LIMIT) return "a road may take at most a day";
    if (seconds != 0 && seconds * TOP_METRES_PER_SECOND < metres) return "too fast for a lorry";
    return NULL;
}

const char *handle_junction(struct slice arguments, struct text *reply) {
    unsigned number, east, north;
    struct slice name;
    if (!take_number(&arguments, &number) || !take_number(&arguments, &east) ||
        !take_number(&arguments, &north) || !take_rest(&arguments, &name))
        return BAD_ARGUMENTS;
    if (number >= JUNCTION_LIMIT) return "the junction's number is too large";
    if (east > METRES_LIMIT || north > METRES_LIMIT) return "the junction is off the map";
    if (junctions[number]) return "the junction exists";
    struct junction *junction = junctions[number] = allocate(sizeof *junction);
    junction->number = number;
    junction->east = east;
    junction->north = north;
    junction->name = copy_string(name);
    text_print(reply, "OK\n");
    return NULL;
}

const char *handle_road(struct slice arguments, struct text *reply) {
    struct junction *from = take_junction(&arguments), *to = take_junction(&arguments);
    unsigned metres, seconds;
    if (!take_number(&arguments, &metres) || !take_number(&arguments, &seconds))
        return BAD_ARGUMENTS;
    if (!from || !to) return UNKNOWN_JUNCTION;
    if (from == to || find_arc(from, to)) return "the junctions are already joined";
    if (metres < metres_between(from, to)) return "the road is shorter than a straight line";
    if (metres > METRES_LIMIT) return "the road is too long";
    const char *error = check_speed(metres, seconds);
    if (error) return error;
    add_arc(from, to, metres, seconds);
    add_arc(to, from, metres, seconds);
    text_print(reply, "OK\n");
    return NULL;
}

const char *handle_traffic(struct slice arguments, struct text *reply) {
    struct junction *from = take_junction(&arguments), *to = take_junction(&arguments);
    unsigned seconds;
    if (!take_number(&arguments, &seconds)) return BAD_ARGUMENTS;
    if (!from || !to) return UNKNOWN_JUNCTION;
    struct arc *arc = find_arc(from, to);
    if (!arc) return "no such road";
    const char *error = check_speed(arc->metres, seconds);
    if (error) return error;
    text_print(reply, "OK was=%u\n", arc->seconds);
    arc->seconds = seconds;
    if (seconds == 0) {
        struct slice reason;
        take_rest(&arguments, &reason);
        text_print(log_line(), "road closed from %s to %s: %.*s\n", from->name, to->name,
                   (int)reason.length, reason.start);
    }
    return NULL;
}
