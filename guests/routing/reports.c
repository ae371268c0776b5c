/* STATS reads counters and is cheap. REPORT visits every shipment. */
#include "routes.h"
#include "server.h"
#include "shipments.h"

/* The map is reported in bands from west to east; the last takes all the rest. */
enum { REGION_COUNT = 8, REGION_METRES = 32000, LATE_SECONDS = 2 * 3600 };

struct region {
    unsigned count, late;
    unsigned long long grams, cents, seconds;
    const struct shipment *oldest;
};

const char *handle_stats(struct slice arguments, struct text *reply) {
    (void)arguments;
    text_print(reply, "STATS connections=%u shipments=%u delivered=%u transit=%u",
               connection_count(), shipments.count, deliveries.count,
               deliveries.recent_transit / 64);
    print_route_counts(reply);
    print_request_counts(reply);
    text_print(reply, "\n");
    return NULL;
}

static void count_shipment(struct region *regions, const struct shipment *shipment) {
    unsigned band = shipment->destination->east / REGION_METRES;
    struct region *region = &regions[band < REGION_COUNT ? band : REGION_COUNT - 1];
    unsigned age = now - shipment->booked_at;
    region->count++;
    if (age > LATE_SECONDS) region->late++;
    region->grams += shipment->grams;
    region->cents += shipment->cents;
    region->seconds += age;
    if (!region->oldest || shipment->booked_at < region->oldest->booked_at)
        region->oldest = shipment;
}

const char *handle_report(struct slice arguments, struct text *reply) {
    (void)arguments;
    struct region regions[REGION_COUNT] = {0};
    for (unsigned i = 0; i < shipments.bucket_count; i++)
        for (const struct entry *entry = shipments.buckets[i]; entry; entry = entry->next)
            count_shipment(regions, (const struct shipment *)entry);

    text_print(reply, "REPORT shipments=%u\n", shipments.count);
    for (unsigned i = 0; i < REGION_COUNT; i++) {
        const struct region *region = &regions[i];
        if (region->count == 0) continue;
        text_print(reply, "  region %u: shipments=%u late=%u", i, region->count, region->late);
        text_print(reply, " kilograms=%llu cents=%llu mean_age=%llu oldest=%s\n",
                   region->grams / 1000, region->cents, region->seconds / region->count,
                   region->oldest->waybill);
    }
    return NULL;
}
