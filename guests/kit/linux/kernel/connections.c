/* Listening, accepting and dialling. The recorder has the real sockets. */
#include "streams.h"
#include "threads.h"
#include "traffic.h"

/* Each list is in order of arrival. */
static struct stream *listeners, *unaccepted, *dialling;

static void append(struct stream **list, struct stream *stream) {
    while (*list) list = &(*list)->next;
    stream->next = NULL;
    *list = stream;
}

/* The listener on a port, and if there are two, the one for this family. Port 0 stands for that of
 * the first listener. */
static struct stream *listener_on(uint16_t port, int family) {
    struct stream *found = NULL;
    if (port == 0 && listeners) port = listeners->local.port;
    for (struct stream *listener = listeners; listener; listener = listener->next) {
        if (listener->local.port != port) continue;
        if (listener->family == family) return listener;
        if (!found) found = listener;
    }
    return found;
}

static struct stream *listener_for(const struct stream *connection) {
    return listener_on(connection->local.port, endpoint_family(&connection->remote));
}

static struct stream *first_unaccepted(const struct stream *listener) {
    struct stream *connection = unaccepted;
    while (connection && listener_for(connection) != listener) connection = connection->next;
    return connection;
}

bool listener_is_ready(const struct stream *listener) {
    return first_unaccepted(listener);
}

bool address_is_taken(const struct stream *socket, const struct endpoint *wanted) {
    for (struct stream *each = listeners; each; each = each->next) {
        bool overlaps = endpoint_is_any(wanted) || endpoint_is_any(&each->local) ||
                        IN6_ARE_ADDR_EQUAL(&wanted->address, &each->local.address);
        bool is_shared = socket_option(socket, SOL_SOCKET, SO_REUSEPORT) &&
                         socket_option(each, SOL_SOCKET, SO_REUSEPORT);
        if (each->family == socket->family && each->local.port == wanted->port && overlaps &&
            !is_shared)
            return true;
    }
    return false;
}

static struct stream *offer(struct endpoint remote, struct endpoint local) {
    struct stream *connection = socket_new(AF_INET, SOCK_STREAM);
    connection->origin = UNACCEPTED;
    connection->remote = remote;
    connection->local = local;
    append(&unaccepted, connection);
    struct stream *listener = listener_for(connection);
    if (listener) file_changed(&listener->file);
    return connection;
}

void connection_arrived(uint32_t channel, struct endpoint remote, struct endpoint local) {
    if (!stream_on_channel(channel)) stream_attach(offer(remote, local), channel);
}

static void reset_clients_of(uint16_t port) {
    for (struct stream **link = &unaccepted, *client; (client = *link);) {
        if (client->local.port == port) {
            *link = client->next;
            file_release(&client->file);
        } else {
            link = &client->next;
        }
    }
}

void socket_withdraw(struct stream *socket) {
    if (socket->state == LISTENING) {
        UNLINK(listeners, socket, next);
        traffic_request("unlisten %u\n", socket->local.port);
        if (!listener_on(socket->local.port, socket->family)) reset_clients_of(socket->local.port);
    } else if (socket->state == CONNECTING) {
        UNLINK(dialling, socket, next);
    } else {
        return;
    }
    socket->state = UNCONNECTED;
}

SYSCALL(listen, int fd) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (socket->state == LISTENING) return 0;
    if (socket->state != UNCONNECTED || socket->family == AF_UNIX) return -EINVAL;
    if (socket->type != SOCK_STREAM) return -EOPNOTSUPP;
    if (address_is_taken(socket, &socket->bound)) return -EADDRINUSE;
    socket_choose_port(socket);
    socket->state = LISTENING;
    append(&listeners, socket);
    traffic_request("listen %u\n", socket->local.port);
    file_changed(&socket->file);
    return 0;
}

static long await_connection(struct stream *listener) {
    int64_t deadline = deadline_of_timeout(listener->file.read_timeout);
    while (!listener_is_ready(listener)) {
        if (listener->state != LISTENING) return -EINVAL;
        if (listener->file.flags & O_NONBLOCK) {
            thread_note_busy();
            return -EAGAIN;
        }
        long result = thread_wait_restartably(&listener->file, deadline);
        if (result < 0) return result == -ETIMEDOUT ? -EAGAIN : result;
    }
    return 0;
}

SYSCALL(accept4, int fd, struct sockaddr *address, socklen_t *length, int flags) {
    struct stream *listener;
    TRY(socket_of(fd, &listener));
    if (descriptors_are_used_up()) return -EMFILE;
    listener->file.references++;
    long result = await_connection(listener);
    /* Another thread may have taken the last one. The client keeps its place, as on Linux. */
    if (result == 0 && descriptors_are_used_up()) result = -EMFILE;
    if (result == 0) {
        struct stream *connection = first_unaccepted(listener);
        UNLINK(unaccepted, connection, next);
        connection->origin = ACCEPTED;
        connection->family = listener->family;
        socket_inherit_options(connection, listener);
        unread_want(connection, 1);
        connection->local.port = listener->local.port;
        connection->file.flags |= flags & SOCK_NONBLOCK;
        endpoint_write(&connection->remote, connection->family, address, length);
        result = descriptor_open(&connection->file, flags);
    }
    file_release(&listener->file);
    return result;
}

SYSCALL(accept, int fd, struct sockaddr *address, socklen_t *length) {
    return __kit_call_accept4(fd, address, length, 0);
}

/* NULL if the program has closed the socket meanwhile. */
static struct stream *finish_dialling(uint32_t ticket) {
    struct stream *socket = dialling;
    while (socket && socket->ticket != ticket) socket = socket->next;
    if (socket) socket_withdraw(socket);
    return socket;
}

void connection_established(uint32_t ticket, uint32_t channel, struct endpoint local) {
    struct stream *socket = finish_dialling(ticket);
    if (!socket) {
        traffic_request("close %u\n", channel);
        return;
    }
    socket->local = local;
    stream_attach(socket, channel);
    socket_send_options(socket);
    file_changed(&socket->file);
}

void connection_failed(uint32_t ticket, int error) {
    struct stream *socket = finish_dialling(ticket);
    if (!socket) return;
    /* The recorder was not given this address, but the program itself listens there. */
    if (error == ENETUNREACH && endpoint_is_loopback(&socket->remote) && socket->remote.port &&
        listener_on(socket->remote.port, socket->family)) {
        socket->local.address = socket->remote.address;
        socket_choose_port(socket);
        streams_join(socket, offer(socket->local, socket->remote));
    } else {
        socket->error = error;
    }
    file_changed(&socket->file);
}

static void request_connection(const struct stream *socket) {
    char to[INET6_ADDRSTRLEN], from[INET6_ADDRSTRLEN];
    endpoint_print_address(&socket->remote, to);
    if (endpoint_is_any(&socket->bound) && !socket->bound.port) {
        traffic_request("connect %u %s %u\n", socket->ticket, to, socket->remote.port);
        return;
    }
    if (!endpoint_is_any(&socket->bound)) endpoint_print_address(&socket->bound, from);
    else strcpy(from, endpoint_family(&socket->remote) == AF_INET ? "0.0.0.0" : "::");
    traffic_request("connect %u %s %u %s %u\n", socket->ticket, to, socket->remote.port, from,
                    socket->bound.port);
}

static void dial(struct stream *socket) {
    static uint32_t last_ticket;
    socket->state = CONNECTING;
    socket->owes_outcome = true;
    socket->ticket = ++last_ticket;
    append(&dialling, socket);
    request_connection(socket);
    if (!traffic_can_dial()) connection_failed(socket->ticket, ENETUNREACH);
}

/* Gives `unfinished` if the call may wait no longer. */
static long await_outcome(struct stream *socket, int unfinished) {
    long result = socket->file.flags & O_NONBLOCK ? -ETIMEDOUT : 0;
    int64_t deadline = result ? NEVER : deadline_of_timeout(socket->file.write_timeout);
    socket->file.references++;
    while (socket->state == CONNECTING && result == 0)
        result = thread_wait_restartably(&socket->file, deadline);
    if (socket->state != CONNECTING) {
        socket->owes_outcome = false;
        result = socket->state == CONNECTED ? 0 : stream_take_error(socket) ?: -ECONNABORTED;
    } else if (result == -ETIMEDOUT) {
        result = -unfinished;
    }
    file_release(&socket->file);
    return result;
}

SYSCALL(connect, int fd, const struct sockaddr *address, socklen_t length) {
    struct stream *socket;
    TRY(socket_of(fd, &socket));
    if (socket->family == AF_UNIX) return -ENOENT;
    if (socket->owes_outcome && (socket->state != UNCONNECTED || socket->error))
        return await_outcome(socket, EALREADY);
    if (socket->state != UNCONNECTED) return -EISCONN;
    TRY(endpoint_read(&socket->remote, socket->family, address, length));
    if (socket->type == SOCK_DGRAM) {
        /* By this answer, getaddrinfo puts 0.0.0.0 before ::, as it does on Linux. */
        bool is_any = IN6_IS_ADDR_UNSPECIFIED(&socket->remote.address);
        socket->local.address = is_any ? in6addr_loopback : socket->remote.address;
        return 0;
    }
    dial(socket);
    return await_outcome(socket, EINPROGRESS);
}
