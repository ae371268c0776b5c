/* Shipments, from booking to delivery. */
#pragma once

#include "accounts.h"
#include "roads.h"
#include "table.h"

enum { WAYBILL_LIMIT = 15 };

struct scan {
    struct scan *earlier;
    struct junction *junction;
    unsigned time;
    char note[];
};

struct shipment {
    struct entry entry;
    char waybill[WAYBILL_LIMIT + 1];
    struct account *account;
    struct junction *origin, *destination;
    char *address;
    unsigned grams;
    unsigned cents;
    unsigned booked_at;
    struct scan *latest_scan;
};

/* Those not yet delivered. */
extern struct table shipments;

extern struct deliveries {
    unsigned count;
    /* A moving average of the time from booking to delivery, in 64ths of a second. */
    unsigned recent_transit;
} deliveries;

handler handle_book, handle_scan, handle_redirect, handle_deliver;
handler handle_track, handle_eta, handle_label;
