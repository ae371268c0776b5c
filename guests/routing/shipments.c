#include "shipments.h"

#include <stdlib.h>
#include <string.h>

#include "routes.h"

enum {
    GRAMS_LIMIT = 1000000,
    /* TRACK shows the latest scans, up to this many. */
    TRACK_SCANS_LIMIT = 8,
    BASE_CENTS = 395,
    CENTS_PER_KILOGRAM = 42,
    CENTS_PER_KILOMETRE = 9,
    /* What an estimate allows for loading and unloading. */
    HANDLING_SECONDS = 600,
};

static const char UNKNOWN_WAYBILL[] = "unknown waybill";

struct table shipments;
struct deliveries deliveries;

static struct shipment *find_shipment(struct slice waybill, unsigned hash) {
    for (struct entry *entry = table_chain(&shipments, hash); entry; entry = entry->next) {
        struct shipment *shipment = (struct shipment *)entry;
        if (entry->hash == hash && slice_equals(waybill, shipment->waybill)) return shipment;
    }
    return NULL;
}

static struct shipment *take_shipment(struct slice *line) {
    struct slice waybill;
    return take_word(line, &waybill) ? find_shipment(waybill, hash_slice(waybill)) : NULL;
}

static unsigned price(const struct shipment *shipment) {
    unsigned metres = metres_between(shipment->origin, shipment->destination);
    return BASE_CENTS + shipment->grams * CENTS_PER_KILOGRAM / 1000 +
           metres * CENTS_PER_KILOMETRE / 1000;
}

const char *handle_book(struct slice arguments, struct text *reply) {
    struct slice waybill, code, address;
    unsigned grams;
    if (!take_word(&arguments, &waybill) || !take_word(&arguments, &code)) return BAD_ARGUMENTS;
    struct junction *origin = take_junction(&arguments), *destination = take_junction(&arguments);
    if (!take_number(&arguments, &grams) || !take_rest(&arguments, &address)) return BAD_ARGUMENTS;
    if (!origin || !destination) return UNKNOWN_JUNCTION;
    if (waybill.length > WAYBILL_LIMIT) return "the waybill is too long";
    if (grams > GRAMS_LIMIT) return "too heavy";
    struct account *account = find_account(code);
    if (!account) return UNKNOWN_ACCOUNT;
    unsigned hash = hash_slice(waybill);
    if (find_shipment(waybill, hash)) return "the waybill is in use";

    struct shipment *shipment = allocate(sizeof *shipment);
    memcpy(shipment->waybill, waybill.start, waybill.length);
    shipment->account = account;
    shipment->origin = origin;
    shipment->destination = destination;
    shipment->address = copy_string(address);
    shipment->grams = grams;
    shipment->cents = price(shipment);
    shipment->booked_at = now;
    table_insert(&shipments, &shipment->entry, hash);
    account->booked++;
    account->grams += grams;
    account->cents += shipment->cents;
    text_print(reply, "BOOKED %s cents=%u\n", shipment->waybill, shipment->cents);
    text_print(log_line(), "booked %s for %s, %u g\n", shipment->waybill, account->code, grams);
    return NULL;
}

const char *handle_scan(struct slice arguments, struct text *reply) {
    struct shipment *shipment = take_shipment(&arguments);
    struct junction *junction = take_junction(&arguments);
    struct slice device, note;
    if (!take_word(&arguments, &device) || !take_rest(&arguments, &note)) return BAD_ARGUMENTS;
    if (!shipment) return UNKNOWN_WAYBILL;
    if (!junction) return UNKNOWN_JUNCTION;
    struct scan *scan = allocate(sizeof *scan + note.length + 1);
    scan->earlier = shipment->latest_scan;
    scan->junction = junction;
    scan->time = now;
    memcpy(scan->note, note.start, note.length);
    shipment->latest_scan = scan;
    /* The device shows the sorter where the parcel is going. */
    text_print(reply, "OK %.*s to=%u\n", (int)device.length, device.start,
               shipment->destination->number);
    return NULL;
}

const char *handle_redirect(struct slice arguments, struct text *reply) {
    struct shipment *shipment = take_shipment(&arguments);
    struct junction *destination = take_junction(&arguments);
    struct slice address;
    if (!take_rest(&arguments, &address)) return BAD_ARGUMENTS;
    if (!shipment) return UNKNOWN_WAYBILL;
    if (!destination) return UNKNOWN_JUNCTION;
    text_print(log_line(), "redirected %s from %s to %s\n", shipment->waybill,
               shipment->destination->name, destination->name);
    free(shipment->address);
    shipment->address = copy_string(address);
    shipment->destination = destination;
    text_print(reply, "OK\n");
    return NULL;
}

const char *handle_deliver(struct slice arguments, struct text *reply) {
    struct shipment *shipment = take_shipment(&arguments);
    struct slice signature;
    if (!take_rest(&arguments, &signature)) return BAD_ARGUMENTS;
    if (!shipment) return UNKNOWN_WAYBILL;
    unsigned transit = now - shipment->booked_at;
    deliveries.count++;
    deliveries.recent_transit += transit - deliveries.recent_transit / 64;
    shipment->account->delivered++;
    text_print(reply, "DELIVERED %s seconds=%u\n", shipment->waybill, transit);
    text_print(log_line(), "delivered %s to %s, signed %.*s\n", shipment->waybill,
               shipment->address, (int)signature.length, signature.start);

    table_remove(&shipments, &shipment->entry);
    for (struct scan *scan = shipment->latest_scan, *earlier; scan; scan = earlier) {
        earlier = scan->earlier;
        free(scan);
    }
    free(shipment->address);
    free(shipment);
    return NULL;
}

const char *handle_track(struct slice arguments, struct text *reply) {
    const struct shipment *shipment = take_shipment(&arguments);
    if (!shipment) return UNKNOWN_WAYBILL;
    text_print(reply, "TRACK %s to %s\n", shipment->waybill, shipment->destination->name);
    const struct scan *scan = shipment->latest_scan;
    for (unsigned shown = 0; scan && shown < TRACK_SCANS_LIMIT; shown++, scan = scan->earlier) {
        text_print(reply, "  ");
        print_time(reply, scan->time);
        text_print(reply, " %s: %s\n", scan->junction->name, scan->note);
    }
    text_print(reply, "  ");
    print_time(reply, shipment->booked_at);
    text_print(reply, " %s: booked\n", shipment->origin->name);
    return NULL;
}

const char *handle_eta(struct slice arguments, struct text *reply) {
    const struct shipment *shipment = take_shipment(&arguments);
    if (!shipment) return UNKNOWN_WAYBILL;
    const struct scan *scan = shipment->latest_scan;
    struct junction *here = scan ? scan->junction : shipment->origin;
    const struct route *route = find_route(here, shipment->destination);
    if (!route) return NO_ROUTE;
    text_print(reply, "ETA %s ", shipment->waybill);
    print_time(reply, now + route->seconds + HANDLING_SECONDS);
    text_print(reply, " metres=%u from %s\n", route->metres, here->name);
    return NULL;
}

const char *handle_label(struct slice arguments, struct text *reply) {
    const struct shipment *shipment = take_shipment(&arguments);
    if (!shipment) return UNKNOWN_WAYBILL;
    text_print(reply, "LABEL %s from \"%s\" to \"%s\" depot %s grams=%u\n", shipment->waybill,
               shipment->account->name, shipment->address, shipment->destination->name,
               shipment->grams);
    return NULL;
}
