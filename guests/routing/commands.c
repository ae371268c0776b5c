/* The table of commands, and the dispatch of one request. */
#include "roads.h"
#include "routes.h"
#include "server.h"
#include "shipments.h"

const char BAD_ARGUMENTS[] = "bad arguments";

static handler handle_help;

/* The most frequent come first. */
static struct command {
    const char *name;
    const char *usage;
    handler *handle;
    unsigned count;
} commands[] = {
    {"SCAN", "waybill junction device note...", handle_scan, 0},
    {"TRACK", "waybill", handle_track, 0},
    {"ROUTE", "from to", handle_route, 0},
    {"BOOK", "waybill account from to grams address...", handle_book, 0},
    {"TRAFFIC", "from to seconds [reason...]", handle_traffic, 0},
    {"ETA", "waybill", handle_eta, 0},
    {"DELIVER", "waybill signature...", handle_deliver, 0},
    {"LABEL", "waybill", handle_label, 0},
    {"REDIRECT", "waybill junction address...", handle_redirect, 0},
    {"ROAD", "from to metres seconds", handle_road, 0},
    {"JUNCTION", "number east north name...", handle_junction, 0},
    {"ACCOUNT", "account name...", handle_account, 0},
    {"STATEMENT", "account", handle_statement, 0},
    {"STATS", "", handle_stats, 0},
    {"REPORT", "", handle_report, 0},
    {"HELP", "", handle_help, 0},
    {"QUIT", "", handle_quit, 0},
};

enum { COMMAND_COUNT = sizeof commands / sizeof *commands };

static unsigned error_count;

static struct command *find_command(struct slice name) {
    for (unsigned i = 0; i < COMMAND_COUNT; i++)
        if (slice_equals(name, commands[i].name)) return &commands[i];
    return NULL;
}

void handle_request(struct slice line, struct text *reply) {
    struct slice arguments = line, name;
    if (!take_word(&arguments, &name)) return;
    struct command *command = find_command(name);
    const char *error = "unknown command; try HELP";
    if (command) {
        command->count++;
        error = command->handle(arguments, reply);
    }
    if (!error) return;
    error_count++;
    if (error == BAD_ARGUMENTS)
        text_print(reply, "ERROR usage: %s %s\n", command->name, command->usage);
    else
        text_print(reply, "ERROR %s\n", error);
    text_print(log_line(), "refused (%s): %.*s\n", error, (int)line.length, line.start);
}

void print_request_counts(struct text *reply) {
    for (unsigned i = 0; i < COMMAND_COUNT; i++)
        text_print(reply, " %s=%u", commands[i].name, commands[i].count);
    text_print(reply, " errors=%u", error_count);
}

static const char *handle_help(struct slice arguments, struct text *reply) {
    (void)arguments;
    text_print(reply, "HELP\n");
    for (unsigned i = 0; i < COMMAND_COUNT; i++)
        text_print(reply, "  %s %s\n", commands[i].name, commands[i].usage);
    return NULL;
}
