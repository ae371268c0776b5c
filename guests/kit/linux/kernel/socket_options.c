/* The options of sockets. One that is not named here fails. */
#include <netinet/tcp.h>
#include <sys/time.h>

#include "clock.h"
#include "streams.h"
#include "traffic.h"

enum { REPORTED_BUFFER_BYTES = 256 << 10 };

/* Those with a `request` are set on the recorder's socket. The others only tune a socket, or say
 * which addresses it may bind, so they are only remembered. */
static const struct number_option {
    int level, name, by_default;
    const char *request;
    int least, most;
} number_options[] = {
#define REMEMBERED(level, name, by_default) \
    { level, name, by_default, NULL, INT_MIN, INT_MAX }
    {SOL_SOCKET, SO_KEEPALIVE, 0, "keep-alive", INT_MIN, INT_MAX},
    {SOL_TCP, TCP_KEEPIDLE, 7200, "keep-idle", 1, INT16_MAX},
    {SOL_TCP, TCP_KEEPINTVL, 75, "keep-interval", 1, INT16_MAX},
    {SOL_TCP, TCP_KEEPCNT, 9, "keep-count", 1, INT8_MAX},
    {SOL_TCP, TCP_USER_TIMEOUT, 0, "user-timeout", 0, INT_MAX},
    REMEMBERED(SOL_SOCKET, SO_BROADCAST, 0),
    REMEMBERED(SOL_SOCKET, SO_PRIORITY, 0),
    REMEMBERED(SOL_SOCKET, SO_RCVBUF, REPORTED_BUFFER_BYTES),
    REMEMBERED(SOL_SOCKET, SO_REUSEADDR, 0),
    REMEMBERED(SOL_SOCKET, SO_REUSEPORT, 0),
    REMEMBERED(SOL_SOCKET, SO_SNDBUF, REPORTED_BUFFER_BYTES),
    REMEMBERED(SOL_TCP, TCP_CORK, 0),
    REMEMBERED(SOL_TCP, TCP_DEFER_ACCEPT, 0),
    REMEMBERED(SOL_TCP, TCP_FASTOPEN, 0),
    REMEMBERED(SOL_TCP, TCP_MAXSEG, 536),
    REMEMBERED(SOL_TCP, TCP_NODELAY, 0),
    REMEMBERED(SOL_TCP, TCP_NOTSENT_LOWAT, 0),
    REMEMBERED(SOL_TCP, TCP_QUICKACK, 1),
    REMEMBERED(SOL_TCP, TCP_WINDOW_CLAMP, 0),
    REMEMBERED(SOL_IP, IP_BIND_ADDRESS_NO_PORT, 0),
    REMEMBERED(SOL_IP, IP_FREEBIND, 0),
    REMEMBERED(SOL_IP, IP_TOS, 0),
    REMEMBERED(SOL_IPV6, IPV6_TCLASS, 0),
    REMEMBERED(SOL_IPV6, IPV6_V6ONLY, 0),
};
_Static_assert(sizeof number_options / sizeof *number_options == NUMBER_OPTION_COUNT,
               "a socket has room for each");

/* -1 if there is none. */
static int index_of(int level, int name) {
    for (int index = 0; index < NUMBER_OPTION_COUNT; index++)
        if (number_options[index].level == level && number_options[index].name == name)
            return index;
    return -1;
}

static bool is_set(const struct stream *socket, int index) {
    return socket->options.set_numbers >> index & 1;
}

int socket_option(const struct stream *socket, int level, int name) {
    int index = index_of(level, name);
    return is_set(socket, index) ? socket->options.numbers[index]
                                 : number_options[index].by_default;
}

static void send_option(const struct stream *socket, int index) {
    const char *request = number_options[index].request;
    if (request && is_set(socket, index) && socket->channel != NO_CHANNEL)
        traffic_request("option %u %s %u\n", socket->channel, request,
                        socket->options.numbers[index]);
}

bool socket_resets_on_close(const struct stream *socket) {
    const struct linger *linger = &socket->options.linger;
    return linger->l_onoff && linger->l_linger == 0 && socket->family != AF_UNIX;
}

/* A program that crashes never comes to its close. */
static void send_linger(const struct stream *socket) {
    if (socket->channel == NO_CHANNEL) return;
    traffic_request("option %u reset-on-close %d\n", socket->channel,
                    socket_resets_on_close(socket));
}

void socket_send_options(const struct stream *socket) {
    if (socket_resets_on_close(socket)) send_linger(socket);
    for (int index = 0; index < NUMBER_OPTION_COUNT; index++) send_option(socket, index);
}

void socket_inherit_options(struct stream *connection, const struct stream *listener) {
    connection->options = listener->options;
    connection->file.read_timeout = listener->file.read_timeout;
    connection->file.write_timeout = listener->file.write_timeout;
    socket_send_options(connection);
}

/* NULL unless the option is a timeout. */
static int64_t *timeout_of(struct stream *socket, int level, int name) {
    if (level != SOL_SOCKET) return NULL;
    if (name == SO_RCVTIMEO) return &socket->file.read_timeout;
    return name == SO_SNDTIMEO ? &socket->file.write_timeout : NULL;
}

static long set_timeout(int64_t *timeout, const struct timeval *value, socklen_t length) {
    if (length < sizeof *value) return -EINVAL;
    if (value->tv_usec < 0 || value->tv_usec >= SECOND / MICROSECOND) return -EDOM;
    struct timespec span = {.tv_sec = value->tv_sec, .tv_nsec = value->tv_usec * MICROSECOND};
    /* A negative limit has passed at once. */
    *timeout = span.tv_sec < 0 ? 1 : nanoseconds_of(&span);
    return 0;
}

static long refuse_option(int level, int name) {
    static struct refusal {
        int level, name;
        struct refusal *next;
    } * refusals;
    for (struct refusal *each = refusals; each; each = each->next)
        if (each->level == level && each->name == name) return -ENOPROTOOPT;
    struct refusal *refusal = object_new(sizeof *refusal);
    *refusal = (struct refusal){level, name, refusals};
    refusals = refusal;
    traffic_request("unsupported socket option %d of level %d\n", name, level);
    return -ENOPROTOOPT;
}

SYSCALL(setsockopt, int fd, int level, int name, const void *value, socklen_t length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    int64_t *timeout = timeout_of(socket, level, name);
    if (timeout) return set_timeout(timeout, value, length);
    if (level == SOL_SOCKET && name == SO_LINGER) {
        if (length < sizeof(struct linger)) return -EINVAL;
        memcpy(&socket->options.linger, value, sizeof(struct linger));
        send_linger(socket);
        return 0;
    }
    int index = index_of(level, name), number;
    if (index < 0) return refuse_option(level, name);
    if (length < sizeof number) return -EINVAL;
    memcpy(&number, value, sizeof number);
    if (number < number_options[index].least || number > number_options[index].most) return -EINVAL;
    socket->options.numbers[index] = number;
    socket->options.set_numbers |= 1u << index;
    send_option(socket, index);
    return 0;
}

static long take_number(struct stream *socket, int level, int name, int *number) {
    switch (level == SOL_SOCKET ? name : 0) {
    case SO_ERROR: *number = -stream_take_error(socket); return 0;
    case SO_TYPE: *number = socket->type; return 0;
    case SO_DOMAIN: *number = socket->family; return 0;
    case SO_ACCEPTCONN: *number = socket->state == LISTENING; return 0;
    default: break;
    }
    if (index_of(level, name) < 0) return refuse_option(level, name);
    *number = socket_option(socket, level, name);
    return 0;
}

SYSCALL(getsockopt, int fd, int level, int name, void *value, socklen_t *length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    int64_t *timeout = timeout_of(socket, level, name);
    if (timeout) {
        struct timeval time = {*timeout / SECOND, *timeout % SECOND / MICROSECOND};
        memcpy(value, &time, *length = MIN(*length, sizeof time));
    } else if (level == SOL_SOCKET && name == SO_LINGER) {
        memcpy(value, &socket->options.linger, *length = MIN(*length, sizeof(struct linger)));
    } else {
        int number;
        TRY(take_number(socket, level, name, &number));
        memcpy(value, &number, *length = MIN(*length, sizeof number));
    }
    return 0;
}
