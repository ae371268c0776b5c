// Keeps a value in each of ten slots. A request is a line, and so is its reply:
//
//     S<slot><value>   sets a slot          V<request>   asks the other service, on a new connection
//     G<slot>          gets it              P<request>   the same, on a connection that is kept
//     C<slot>          copies it to the other service

#include <arpa/inet.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define LINE 64

static char slots[10][LINE];
static struct sockaddr_in other = {.sin_family = AF_INET};
static int pooled;

static int read_line(int from, char *line) {
    int length = 0;
    while (read(from, line + length, 1) == 1 && line[length++] != '\n') {}
    line[length] = 0;
    return length;
}

static void ask_other(const char *request, char *reply, int keeps) {
    int link = keeps ? pooled : 0;
    if (!link) connect(link = socket(AF_INET, SOCK_STREAM, 0), (void *)&other, sizeof other);
    write(link, request, strlen(request));
    read_line(link, reply);
    if (keeps) pooled = link;
    else close(link);
}

static void *serve(void *argument) {
    int client = (long)argument;
    for (char line[LINE]; read_line(client, line);) {
        char reply[LINE] = "OK\n", copy[LINE] = {'S', line[1]}, *slot = slots[line[1] % 10];
        if (line[0] == 'S') strcpy(slot, line + 2);
        if (line[0] == 'G') strcpy(reply, slot);
        if (line[0] == 'C') ask_other(strcat(copy, slot), reply, 0);
        if (line[0] == 'V' || line[0] == 'P') ask_other(line + 1, reply, line[0] == 'P');
        write(client, reply, strlen(reply));
    }
    close(client);
    return 0;
}

// The arguments are the other service's address and port.
int main(int count, char **arguments) {
    struct sockaddr_in own = {.sin_family = AF_INET, .sin_port = htons(80)};
    other.sin_addr.s_addr = inet_addr(arguments[1]);
    other.sin_port = htons(atoi(arguments[2]));
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *)&own, sizeof own);
    listen(listener, 16);
    pthread_t thread;
    for (long client; (client = accept(listener, 0, 0)) >= 0; pthread_detach(thread))
        pthread_create(&thread, 0, serve, (void *)client);
}
