/* Commits each line's number to a database, and then sends the line back. */
#include <assert.h>
#include <netinet/in.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
    sqlite3 *database;
    assert(sqlite3_open("data/orders.db", &database) == SQLITE_OK);
    assert(!sqlite3_exec(database, "create table if not exists orders(number, filler)", 0, 0, 0));
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(80)};
    assert(!bind(listener, (struct sockaddr *)&address, sizeof address) && !listen(listener, 1));
    int client = accept(listener, NULL, NULL);
    FILE *requests = fdopen(client, "r");
    for (char line[99]; fgets(line, sizeof line, requests);) {
        char *insert = sqlite3_mprintf("insert into orders values(%d, zeroblob(3000))", atoi(line));
        assert(sqlite3_exec(database, insert, 0, 0, 0) == SQLITE_OK);
        dprintf(client, "%s", line);
        sqlite3_free(insert);
    }
}
