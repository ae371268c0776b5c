/* A server around SQLite, which is unmodified and keeps its database in memory.
 *
 * A message is any number of SQL statements. The reply has a line for each row, with `|` between
 * the columns, or else `OK`; a failure is `ERROR` and the reason.
 *
 * The server adds one SQL function, `postage(zone)`. It has a planted bug: it trusts its argument,
 * so a zone far out of range makes it load from outside memory, and the run ends in a fault. */
#include <contrail.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>

#include "../common/text.h"

enum { MESSAGE_LIMIT = 65536, ZONE_COUNT = 8 };

struct tariff {
    int base_cents, surcharge_cents;
};

static const struct tariff tariffs[ZONE_COUNT] = {
    {295, 0}, {345, 0}, {420, 0}, {495, 50}, {690, 50}, {850, 120}, {1190, 200}, {1850, 350},
};

/* It stays a function of its own, so that the bad address of the planted crash is in `a0`. */
__attribute__((noipa)) static int price_of(const struct tariff *tariff) {
    return tariff->base_cents + tariff->surcharge_cents;
}

static void postage(sqlite3_context *context, int count, sqlite3_value **arguments) {
    (void)count;
    sqlite3_result_int(context, price_of(&tariffs[sqlite3_value_int(arguments[0])]));
}

static void print_column(sqlite3_stmt *statement, int column, struct text *reply) {
    if (sqlite3_column_type(statement, column) == SQLITE_INTEGER) {
        long long value = sqlite3_column_int64(statement, column);
        if (value < 0) text_print(reply, "-%llu", -(unsigned long long)value);
        else text_print(reply, "%llu", (unsigned long long)value);
        return;
    }
    const char *bytes = (const char *)sqlite3_column_text(statement, column);
    if (bytes) text_append(reply, bytes, sqlite3_column_bytes(statement, column));
}

static void execute(sqlite3 *database, const char *sql, struct text *reply) {
    unsigned rows = 0;
    while (*sql) {
        sqlite3_stmt *statement;
        int status = sqlite3_prepare_v2(database, sql, -1, &statement, &sql);
        for (; statement && (status = sqlite3_step(statement)) == SQLITE_ROW; rows++) {
            for (int column = 0; column < sqlite3_column_count(statement); column++) {
                if (column > 0) text_print(reply, "|");
                print_column(statement, column, reply);
            }
            text_print(reply, "\n");
        }
        bool has_failed = status != SQLITE_OK && status != SQLITE_DONE;
        if (has_failed) text_print(reply, "ERROR %s\n", sqlite3_errmsg(database));
        sqlite3_finalize(statement);
        if (has_failed) return;
    }
    if (rows == 0) text_print(reply, "OK\n");
}

int main(void) {
    static char sql[MESSAGE_LIMIT + 1];
    static struct text reply;
    sqlite3 *database;
    if (sqlite3_open(":memory:", &database) != SQLITE_OK) abort();
    sqlite3_create_function(database, "postage", 1, SQLITE_UTF8, NULL, postage, NULL, NULL);
    for (;;) {
        struct contrail_message message = contrail_recv(sql, MESSAGE_LIMIT);
        if (message.length == 0) return 0;
        sql[message.length] = 0;
        reply.channel = message.channel;
        execute(database, sql, &reply);
        text_send(&reply);
    }
}
