/* The event loop of a guest that takes one request from each message. */
#pragma once

#include <contrail.h>

#include "text.h"

enum { REQUEST_LIMIT = 2048 };

/* Returns false, having written nothing, if the request makes no sense. */
typedef bool request_handler(struct slice command, struct slice arguments, struct text *reply);

/* Returns when the traffic has ended. */
static inline void serve(request_handler *handle) {
    static char buffer[REQUEST_LIMIT];
    static struct text reply;
    for (;;) {
        struct contrail_message message = contrail_recv(buffer, sizeof buffer);
        if (message.length == 0) return;
        struct slice arguments = {buffer, message.length}, command;
        reply.channel = message.channel;
        if (!take_word(&arguments, &command) || !handle(command, arguments, &reply))
            text_print(&reply, "ERROR\n");
        text_send(&reply);
    }
}
