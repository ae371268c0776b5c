#include "accounts.h"

#include <stdlib.h>

const char UNKNOWN_ACCOUNT[] = "unknown account";

static struct table accounts;

struct account *find_account(struct slice code) {
    unsigned hash = hash_slice(code);
    for (struct entry *entry = table_chain(&accounts, hash); entry; entry = entry->next) {
        struct account *account = (struct account *)entry;
        if (entry->hash == hash && slice_equals(code, account->code)) return account;
    }
    return NULL;
}

/* Opens an account, or renames one. */
const char *handle_account(struct slice arguments, struct text *reply) {
    struct slice code, name;
    if (!take_word(&arguments, &code) || !take_rest(&arguments, &name)) return BAD_ARGUMENTS;
    struct account *account = find_account(code);
    if (!account) {
        account = allocate(sizeof *account);
        account->code = copy_string(code);
        table_insert(&accounts, &account->entry, hash_slice(code));
        text_print(log_line(), "opened account %s\n", account->code);
    }
    free(account->name);
    account->name = copy_string(name);
    text_print(reply, "OK\n");
    return NULL;
}

const char *handle_statement(struct slice arguments, struct text *reply) {
    struct slice code;
    if (!take_word(&arguments, &code)) return BAD_ARGUMENTS;
    const struct account *account = find_account(code);
    if (!account) return UNKNOWN_ACCOUNT;
    text_print(reply, "STATEMENT %s \"%s\" grams=%llu cents=%llu booked=%u delivered=%u\n",
               account->code, account->name, account->grams, account->cents, account->booked,
               account->delivered);
    return NULL;
}
