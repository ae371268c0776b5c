/* Customers, and the running totals of what they have sent. */
#pragma once

#include "server.h"
#include "table.h"

struct account {
    struct entry entry;
    char *code;
    char *name;
    unsigned booked, delivered;
    unsigned long long grams, cents;
};

struct account *find_account(struct slice code);
extern const char UNKNOWN_ACCOUNT[];

handler handle_account, handle_statement;
