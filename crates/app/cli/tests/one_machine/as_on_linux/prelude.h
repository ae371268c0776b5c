/* What the programs of these tests share. Each reports on standard output, a line at a time. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define say(format, ...) dprintf(STDOUT_FILENO, format "\n", ##__VA_ARGS__)
#define SET(fd, level, name, type, ...) \
    setsockopt(fd, level, name, &(type){__VA_ARGS__}, sizeof(type))

static char block[16 << 20];
static int listener;
static struct sockaddr_in own_address, backend_address;

static void run(void);

/* Says a call's result, or the name of its error. */
static long report(long result) {
    switch (result < 0 ? errno : 0) {
#define NAME(error) \
    case error: say(#error); break;
        NAME(EADDRINUSE) NAME(EAGAIN) NAME(EBADF) NAME(ECONNRESET) NAME(EINPROGRESS) NAME(EINTR)
        NAME(EINVAL) NAME(EMFILE) NAME(ENOPROTOOPT) NAME(EPIPE)
    case 0: say("%ld", result); break;
    default: say("error %d", errno);
    }
    return result;
}

static int next_client(void) {
    return accept(listener, NULL, NULL);
}

static int connect_to_backend(int fd) {
    return connect(fd, (struct sockaddr *)&backend_address, sizeof backend_address);
}

static int dial_backend(void) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    return connect_to_backend(fd) == 0 ? fd : -1;
}

static int await_events(int fd, short events) {
    struct pollfd entry = {fd, events};
    poll(&entry, 1, -1);
    return entry.revents;
}

static void await_the_test(void) {
    read(STDIN_FILENO, &(char){0}, 1);
}

static void do_nothing(int signal) {}

int main(int count, char **arguments) {
    own_address = backend_address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    backend_address.sin_port = htons(atoi(arguments[1]));
    signal(SIGPIPE, SIG_IGN);
    listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (struct sockaddr *)&own_address, sizeof own_address);
    listen(listener, 1024);
    getsockname(listener, (struct sockaddr *)&own_address, &(socklen_t){sizeof own_address});
    dprintf(STDERR_FILENO, "Listening on 127.0.0.1:%d\n", ntohs(own_address.sin_port));
    run();
}
