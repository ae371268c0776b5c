/* TCP sockets over IPv4, for a server. The recorder listens; `bind` only remembers its address. */
#include <errno.h>
#include <sys/socket.h>
#include <string.h>

#include "descriptors.h"

static struct descriptor *socket_of(int fd) {
    struct descriptor *descriptor = kit_descriptor(fd);
    if (!descriptor || descriptor->kind >= SOCKET) return descriptor;
    errno = ENOTSOCK;
    return NULL;
}

static int copy_out(const struct sockaddr_in *from, struct sockaddr *to, socklen_t *length) {
    if (!to) return 0;
    memcpy(to, from, *length < sizeof *from ? *length : sizeof *from);
    *length = sizeof *from;
    return 0;
}

int socket(int family, int type, int protocol) {
    if (family != AF_INET) return kit_fail(EAFNOSUPPORT);
    bool is_stream = (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
    if (!is_stream || (protocol != 0 && protocol != IPPROTO_TCP)) return kit_fail(EPROTONOSUPPORT);
    return kit_open((struct descriptor){
        .kind = SOCKET, .is_nonblocking = type & SOCK_NONBLOCK, .address.sin_family = AF_INET});
}

int bind(int fd, const struct sockaddr *address, socklen_t length) {
    struct descriptor *descriptor = socket_of(fd);
    if (!descriptor) return -1;
    if (descriptor->kind != SOCKET || length < sizeof descriptor->address) return kit_fail(EINVAL);
    memcpy(&descriptor->address, address, sizeof descriptor->address);
    return 0;
}

int listen(int fd, int backlog) {
    (void)backlog;
    struct descriptor *descriptor = socket_of(fd);
    if (!descriptor) return -1;
    if (descriptor->kind == CONNECTION) return kit_fail(EINVAL);
    descriptor->kind = LISTENER;
    if (!kit_served_listener) kit_served_listener = descriptor;
    return 0;
}

int accept4(int fd, struct sockaddr *peer, socklen_t *length, int flags) {
    struct descriptor *listener = socket_of(fd);
    if (!listener) return -1;
    if (listener->kind != LISTENER) return kit_fail(EINVAL);
    if (kit_wait_readable(listener, listener->is_nonblocking) < 0) return -1;
    struct stream *stream = kit_next_connection();
    int accepted = kit_open((struct descriptor){
        CONNECTION, .is_nonblocking = flags & SOCK_NONBLOCK, stream, listener->address});
    if (accepted < 0) return -1;
    stream->is_claimed = true;
    copy_out(&stream->peer, peer, length);
    return accepted;
}

int accept(int fd, struct sockaddr *peer, socklen_t *length) {
    return accept4(fd, peer, length, 0);
}

int connect(int fd, const struct sockaddr *address, socklen_t length) {
    (void)address, (void)length;
    return socket_of(fd) ? kit_fail(ENETUNREACH) : -1;
}

int shutdown(int fd, int how) {
    struct descriptor *descriptor = socket_of(fd);
    if (!descriptor) return -1;
    struct stream *stream = descriptor->stream;
    if (!stream) return kit_fail(ENOTCONN);
    if (how != SHUT_WR) stream->has_ended = true;
    if (how != SHUT_RD && !stream->is_broken) {
        stream->is_broken = true;
        kit_request("shutdown", stream->channel);
    }
    return 0;
}

int getsockname(int fd, struct sockaddr *address, socklen_t *length) {
    struct descriptor *descriptor = socket_of(fd);
    return descriptor ? copy_out(&descriptor->address, address, length) : -1;
}

int getpeername(int fd, struct sockaddr *address, socklen_t *length) {
    struct descriptor *descriptor = socket_of(fd);
    if (!descriptor) return -1;
    if (!descriptor->stream) return kit_fail(ENOTCONN);
    return copy_out(&descriptor->stream->peer, address, length);
}

/* Options that only tune a socket are accepted. A timeout would change what `read` does, so it is
 * refused instead of being ignored. */
int setsockopt(int fd, int level, int name, const void *value, socklen_t length) {
    (void)value, (void)length;
    if (!socket_of(fd)) return -1;
    return level == SOL_SOCKET && name == SO_RCVTIMEO ? kit_fail(ENOPROTOOPT) : 0;
}

int getsockopt(int fd, int level, int name, void *value, socklen_t *length) {
    if (!socket_of(fd)) return -1;
    if (level != SOL_SOCKET || (name != SO_ERROR && name != SO_TYPE)) return kit_fail(ENOPROTOOPT);
    if (*length < sizeof(int)) return kit_fail(EINVAL);
    *(int *)value = name == SO_TYPE ? SOCK_STREAM : 0;
    *length = sizeof(int);
    return 0;
}
