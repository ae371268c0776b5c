/* A service with a thread for each client, which uses all that a recorder answers: rerun_service BACK_END_PORT
 * Each macro makes another build of it. */
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#ifndef BULK_LINES
#define BULK_LINES 40000
#endif

static int back_end_port;

static int dial(int port) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    int peer = socket(AF_INET, SOCK_STREAM, 0);
    return connect(peer, (void *)&address, sizeof address) == 0 ? peer : -1;
}

static int number_in(const char *path) {
    int number = -1;
    FILE *file = fopen(path, "r");
    if (file) fscanf(file, "%d", &number), fclose(file);
    return number;
}

static void answer(const char *request, FILE *reply) {
    int number;
    if (sscanf(request, "price %d", &number) == 1) {
        int price = number * number_in("rate");
#ifdef FIXED
        if (number >= 10) price = price * 9 / 10;
#endif
#ifdef ENDLESS
        for (volatile int rest = number; rest >= 10;) {}
#endif
        fprintf(reply, "%d\n", price);
    } else if (strcmp(request, "ticket\n") == 0) {
        getrandom(&number, sizeof number, 0);
        fprintf(reply, "%x\n", number);
    } else if (strcmp(request, "stock\n") == 0) {
        char stock[32] = {0};
        int peer = dial(back_end_port);
        write(peer, "stock?\n", 7), read(peer, stock, sizeof stock - 1), close(peer);
        fputs(stock, reply);
    } else if (strcmp(request, "bulk\n") == 0) {
        for (int i = 0; i < BULK_LINES; i++) fprintf(reply, "%063d\n", i);
        fputs("end\n", reply);
    } else {
        int log = open("data/log", O_WRONLY | O_CREAT | O_APPEND, 0644);
        number = write(log, request, strlen(request));
        fsync(log), close(log), usleep(2000);
        fprintf(reply, "saved %d\n", number);
    }
}

static void *serve(void *client) {
    FILE *requests = fdopen((int)client, "r"), *reply = fdopen(dup((int)client), "w");
    for (char request[64]; fgets(request, sizeof request, requests); fflush(reply)) {
#ifdef CHATTY
        /* It does more of everything, and all of it before what was recorded. */
        for (int i = 0; i < 20000; i++) getpid();
        fprintf(stderr, "%lld %d %d %s", (long long)time(NULL), number_in("unread"), dial(1), request);
        int trace = open("data/trace", O_WRONLY | O_CREAT | O_APPEND, 0644);
        write(trace, "x", 1), close(trace), usleep(1);
#endif
        answer(request, reply);
    }
    fclose(requests), fclose(reply);
    return NULL;
}

int main(int count, char **arguments) {
    struct sockaddr_in address = {AF_INET, htons(80)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    back_end_port = atoi(arguments[count - 1]);
    bind(listener, (void *)&address, sizeof address), listen(listener, 8);
    for (pthread_t thread;;) pthread_create(&thread, NULL, serve, (void *)accept(listener, NULL, NULL));
}
