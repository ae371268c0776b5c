/* Checks the kit's calls against a traffic file that programs.rs writes. */
#include <arpa/inet.h>
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/cdefs.h>
#include <sys/queue.h>
#include <sys/select.h>
#include <time.h>
#include <unistd.h>

static int is_stopping;

static void stop(int signal) {
    is_stopping = signal == SIGTERM;
}

static int listen_on(const char *port) {
    struct addrinfo *found, hints = {.ai_flags = AI_PASSIVE};
    assert(getaddrinfo("example.org", port, &hints, &found) == EAI_NONAME);
    assert(getaddrinfo(NULL, port, &hints, &found) == 0);
    int fd = socket(found->ai_family, found->ai_socktype, found->ai_protocol);
    assert(bind(fd, found->ai_addr, found->ai_addrlen) == 0 && listen(fd, 1) == 0);
    freeaddrinfo(found);
    return fd;
}

int main(int count, char **arguments) {
    char text[32] = "";
    assert(count == 3 && strcmp(arguments[1], "--port") == 0 && !arguments[3]);
    assert(!fopen("/etc/passwd", "r") && errno == ENOENT);
    assert(fork() < 0 && socket(AF_NETLINK, SOCK_RAW, 0) < 0 && errno == EAFNOSUPPORT);
    int listener = listen_on(arguments[2]), ends[2];

    /* At 1 s: a line on standard input. At 2 s: a connection, whose bytes come at 3 s. */
    char *line = NULL;
    size_t capacity;
    assert(getline(&line, &capacity, stdin) == 6 && strcmp(line, "typed\n") == 0);
    assert(fileno(stdin) == 0);
    struct sockaddr_in peer;
    socklen_t length = sizeof peer;
    int client = accept4(listener, (struct sockaddr *)&peer, &length, SOCK_NONBLOCK);
    printf("%s:%d at %d\n", inet_ntoa(peer.sin_addr), ntohs(peer.sin_port), (int)time(NULL));
    assert(read(client, text, 1) < 0 && errno == EAGAIN && fcntl(client, F_SETFL, 0) == 0);
    assert(recv(client, text, 9, MSG_PEEK) == 3 && recv(client, text, 5, MSG_WAITALL) == 5);
    FILE *file = fdopen(client, "w");
    fprintf(file, "got %.5s\n", text);
    fflush(file);

    /* At 4 s: a message for nobody. At 5 s: the timer. At 9 s: one more for nobody. */
    struct pollfd entry = {client, POLLIN, 0};
    assert(poll(&entry, 1, 60000) == 0 && time(NULL) == 5);
    assert(poll(&entry, 1, 2000) == 0 && time(NULL) == 9);

    assert(pipe(ends) == 0 && write(ends[1], "x", 1) == 1 && close(ends[1]) == 0);
    fd_set readers;
    FD_ZERO(&readers);
    FD_SET(client, &readers);
    FD_SET(ends[0], &readers);
    assert(select(ends[0] + 1, &readers, NULL, NULL, NULL) == 1 && !FD_ISSET(client, &readers));
    assert(read(ends[0], text, 9) == 1 && read(ends[0], text, 9) == 0);

    /* At 10 s: the connection is reset. Then the traffic ends. */
    assert(read(client, text, 1) < 0 && errno == ECONNRESET);
    assert(read(client, text, 1) == 0 && write(client, "x", 1) < 0 && errno == EPIPE);
    assert(fclose(file) == 0 && close(client) < 0 && errno == EBADF);
    signal(SIGTERM, stop);
    assert(accept(listener, NULL, NULL) < 0 && errno == EINTR && is_stopping);
    dprintf(STDOUT_FILENO, "%s\n", "stopping");
    accept(listener, NULL, NULL);
    assert(!"the second wait after the traffic's end exits");
}
