/* Streams of bytes: sockets, pipes, and standard input, output and error. */
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "descriptors.h"
#include "memory.h"

#define NO_CHANNEL UINT32_MAX

/* An IPv4 address is held as IPv6 maps it. */
struct endpoint {
    struct in6_addr address;
    uint16_t port;
};

enum { NUMBER_OPTION_COUNT = 24 };

/* What the program has set, but for timeouts. */
struct socket_options {
    struct linger linger;
    /* A bit for each of `numbers` that was set. */
    uint32_t set_numbers;
    int numbers[NUMBER_OPTION_COUNT];
};

/* A connected stream has either a channel of the machine, or a peer within the guest. */
struct stream {
    struct file file;
    enum { UNCONNECTED, LISTENING, CONNECTING, CONNECTED } state;
    uint32_t channel;
    struct stream *peer;
    struct buffer unread;
    /* Bytes that were sent, and that the recorder has not yet said it has passed on. */
    size_t unacknowledged;
    /* How many of those the host's socket is sure to take, or 0 if the recorder has not said. */
    size_t window;
    bool input_has_ended, output_has_ended, is_paused;
    /* It is the recorder's standard output or error, and a write to that would block. */
    bool is_full;
    /* What the recorder was last told of `unread`, and whether that may be out of date. */
    bool is_said_to_have_unread, has_news_of_unread;
    struct stream *next_with_news;
    /* How often it was written to since `traffic_intakes` was `intakes`. */
    unsigned unchecked_writes, intakes;
    /* A failure that the program has not yet been told of. */
    int error;
    struct stream *next_in_bucket;

    /* The rest is for sockets. `family` is 0 for other streams. */
    int family, type;
    enum { MADE_BY_PROGRAM, UNACCEPTED, ACCEPTED } origin;
    /* `bound` is as the program gave it, so its port may be 0. */
    struct endpoint local, remote, bound;
    struct socket_options options;
    /* `connect` has not yet said how the dialling ended. */
    bool owes_outcome;
    /* Names the request to connect, until the recorder has answered. */
    uint32_t ticket;
    /* In the list of listeners, of connections to be accepted, or of those being dialled. */
    struct stream *next;
};

/* How many bytes of a connection may be unacknowledged, or 0 for any number. */
extern size_t send_window;

/* streams.c */
struct stream *stream_new(int flags);
/* NULL unless the file is a stream. */
struct stream *stream_of(struct file *file);
void stream_attach(struct stream *stream, uint32_t channel);
struct stream *stream_on_channel(uint32_t channel);
void streams_join(struct stream *one, struct stream *other);
/* Joins two new streams, and gives each a descriptor. */
long streams_open_pair(struct stream *one, struct stream *other, int fds[2], int flags);
void stream_deliver(struct stream *stream, const void *bytes, size_t length);
/* Like a read with MSG_PEEK, of the bytes after the first `skipped`. */
long stream_peek(struct stream *stream, void *bytes, size_t capacity, int flags, size_t skipped);
/* Gives the pending error, made negative, and clears it. */
long stream_take_error(struct stream *stream);
void stream_end_input(struct stream *stream);
/* Nothing more can be written, though more input may come. */
void stream_break(struct stream *stream, int error);
/* The other end is gone. What it had sent can be read, and then comes the error. */
void stream_fail(struct stream *stream, int error);
/* The traffic has ended, and not because the recorder was stopped. */
void streams_end_all_input(void);

/* unread.c */
void stream_set_paused(struct stream *stream, bool is_paused);
/* False if there is no memory for the bytes. */
bool unread_add(struct stream *stream, const void *bytes, size_t length);
void unread_take(struct stream *stream, size_t length);
/* Lets more come, if there are fewer than `length`. */
void unread_want(struct stream *stream, size_t length);
void unread_free(struct stream *stream);
/* Tells the recorder which sockets have unread bytes, so that their peers get a reset if it is
 * killed. That is due before the program waits, computes for long, or does what others can see. */
void unread_tell(void);

/* connections.c */
void connection_arrived(uint32_t channel, struct endpoint remote, struct endpoint local);
void connection_established(uint32_t ticket, uint32_t channel, struct endpoint local);
void connection_failed(uint32_t ticket, int error);
bool listener_is_ready(const struct stream *listener);
/* Whether a listener has the address that this socket wants. */
bool address_is_taken(const struct stream *socket, const struct endpoint *wanted);
/* Ends a socket's listening or dialling. */
void socket_withdraw(struct stream *socket);

/* sockets.c */
/* Finds the socket that `fd` refers to, or gives an error. */
long socket_of(int fd, struct stream **socket);
struct stream *socket_new(int family, int type);
void socket_choose_port(struct stream *socket);

/* socket_options.c */
int socket_option(const struct stream *socket, int level, int name);
bool socket_resets_on_close(const struct stream *socket);
/* Sets them on the recorder's socket, once there is one. */
void socket_send_options(const struct stream *socket);
void socket_inherit_options(struct stream *connection, const struct stream *listener);

/* endpoints.c */
struct endpoint endpoint_parse(const char *address, uint16_t port);
void endpoint_print_address(const struct endpoint *endpoint, char text[INET6_ADDRSTRLEN]);
int endpoint_family(const struct endpoint *endpoint);
bool endpoint_is_loopback(const struct endpoint *endpoint);
bool endpoint_is_any(const struct endpoint *endpoint);
long endpoint_read(struct endpoint *endpoint, int family, const struct sockaddr *from,
                   socklen_t length);
void endpoint_write(const struct endpoint *endpoint, int family, struct sockaddr *to,
                    socklen_t *length);
