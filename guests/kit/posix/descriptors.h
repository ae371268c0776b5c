/* The table of file descriptors. */
#pragma once

#include <sys/types.h>

#include "streams.h"

enum kind { CLOSED, INPUT, OUTPUT, PIPE_READER, PIPE_WRITER, SOCKET, LISTENER, CONNECTION };

struct descriptor {
    enum kind kind;
    bool is_nonblocking;
    /* NULL unless the descriptor is standard input, a pipe or a connection. */
    struct stream *stream;
    struct sockaddr_in address;
};

/* The recorder has one address, so only one listening socket gets connections: the first. */
extern struct descriptor *kit_served_listener;

/* Sets errno, and gives -1. */
int kit_fail(int error);

/* NULL, with errno set, unless `fd` is open. */
struct descriptor *kit_descriptor(int fd);

/* Gives the lowest free number, or -1. */
int kit_open(struct descriptor descriptor);

/* Gives 0 once a `read` or an `accept` would not block, and otherwise -1 with errno set. */
int kit_wait_readable(struct descriptor *descriptor, bool is_nonblocking);
