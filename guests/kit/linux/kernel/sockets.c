/* Making sockets, and their ways to read and write.
 *
 * A UDP socket can be made and connected, since getaddrinfo does that to learn which families of
 * addresses work. It carries nothing. */
#include "streams.h"
#include "traffic.h"

enum { FIRST_CHOSEN_PORT = 32768, CHOSEN_PORT_COUNT = 28000 };
enum { TYPE_FLAGS = SOCK_NONBLOCK | SOCK_CLOEXEC };

long socket_of(int fd, struct stream **socket) {
    if (!file_of(fd)) return -EBADF;
    *socket = stream_of(file_of(fd));
    return *socket && (*socket)->family ? 0 : -ENOTSOCK;
}

void socket_choose_port(struct stream *socket) {
    static unsigned chosen;
    if (!socket->local.port) socket->local.port = FIRST_CHOSEN_PORT + chosen++ % CHOSEN_PORT_COUNT;
}

struct stream *socket_new(int family, int type) {
    struct stream *socket = stream_new(O_RDWR | (type & SOCK_NONBLOCK));
    socket->family = family;
    socket->type = type & ~TYPE_FLAGS;
    return socket;
}

SYSCALL(socket, int family, int type, int protocol) {
    if (family != AF_INET && family != AF_INET6 && family != AF_UNIX)
        return unsupported("socket of this family", EAFNOSUPPORT);
    int kind = type & ~TYPE_FLAGS;
    if (kind != SOCK_DGRAM && (kind != SOCK_STREAM || (protocol && protocol != IPPROTO_TCP)))
        return unsupported("socket of this type", EPROTONOSUPPORT);
    return descriptor_open(&socket_new(family, type)->file, type);
}

SYSCALL(socketpair, int family, int type, UNUSED int protocol, int fds[2]) {
    if (family != AF_UNIX) return -EOPNOTSUPP;
    if ((type & ~TYPE_FLAGS) != SOCK_STREAM)
        return unsupported("socketpair for datagrams", EPROTONOSUPPORT);
    return streams_open_pair(socket_new(family, type), socket_new(family, type), fds, type);
}

SYSCALL(bind, int fd, const struct sockaddr *address, socklen_t length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (socket->family == AF_UNIX) return unsupported("bind of a Unix socket", EOPNOTSUPP);
    if (socket->type == SOCK_DGRAM) return unsupported("UDP", EOPNOTSUPP);
    if (socket->state != UNCONNECTED || socket->local.port) return -EINVAL;
    struct endpoint wanted;
    TRY(endpoint_read(&wanted, socket->family, address, length));
    if (address_is_taken(socket, &wanted)) return -EADDRINUSE;
    socket->local = socket->bound = wanted;
    socket_choose_port(socket);
    return 0;
}

SYSCALL(shutdown, int fd, int how) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if ((unsigned)how > SHUT_RDWR) return -EINVAL;
    if (socket->state == UNCONNECTED) return -ENOTCONN;
    socket_withdraw(socket);
    if (how != SHUT_WR) socket->input_has_ended = true;
    if (how != SHUT_RD && !socket->output_has_ended) {
        socket->output_has_ended = true;
        if (socket->peer) stream_end_input(socket->peer);
        if (socket->channel != NO_CHANNEL) traffic_request("shutdown %u\n", socket->channel);
    }
    file_changed(&socket->file);
    return 0;
}

SYSCALL(getsockname, int fd, struct sockaddr *address, socklen_t *length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    endpoint_write(&socket->local, socket->family, address, length);
    return 0;
}

SYSCALL(getpeername, int fd, struct sockaddr *address, socklen_t *length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (socket->state != CONNECTED) return -ENOTCONN;
    endpoint_write(&socket->remote, socket->family, address, length);
    return 0;
}

SYSCALL(sendto, int fd, const void *bytes, size_t length, int flags) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    return file_write(&socket->file, bytes, length, flags);
}

SYSCALL(recvfrom, int fd, void *bytes, size_t capacity, int flags, struct sockaddr *sender,
        socklen_t *length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (sender) *length = 0;
    return file_read(&socket->file, bytes, capacity, flags);
}

SYSCALL(sendmsg, int fd, const struct msghdr *message, int flags) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (message->msg_controllen) return unsupported("sendmsg with ancillary data", EOPNOTSUPP);
    return file_write_parts(&socket->file, message->msg_iov, message->msg_iovlen, flags);
}

SYSCALL(recvmsg, int fd, struct msghdr *message, int flags) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    message->msg_namelen = message->msg_controllen = message->msg_flags = 0;
    return file_read_parts(&socket->file, message->msg_iov, message->msg_iovlen, flags);
}
