#include "traffic.h"

#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>

#include "clock.h"
#include "files.h"
#include "signals.h"
#include "streams.h"

enum { MESSAGE_BYTES = 16 << 10 };
/* An alarm that is set stays so, unless a timer would then be later than this. An event loop's
 * deadline moves a little at each turn, and each change would be an output. */
#define ALARM_SLACK MILLISECOND

bool traffic_has_ended, traffic_is_stopping, traffic_is_live;
unsigned traffic_intakes;

static char message[MESSAGE_BYTES + 1];
/* The first message, if it was not the start of a setup. It waits in `message`. */
static struct contrail_message held;
static bool is_holding;
static bool had_setup, has_stdio, is_in_setup, is_read_by_program;
/* This many of the next messages had all come at once. */
static uint32_t ready_messages;
static int64_t alarm_time = NEVER;
/* The last message said that nothing else had come. */
static bool is_caught_up;

void traffic_request(const char *format, ...) {
    static char line[2 * PATH_MAX + 64];
    va_list arguments;
    va_start(arguments, format);
    size_t length = vsnprintf(line, sizeof line, format, arguments);
    va_end(arguments);
    contrail_send(line, MIN(length, sizeof line - 1), CONTROL_CHANNEL);
}

/* A field that is missing is empty, or 0. */
static char *next_word(char **rest) {
    char *word = *rest, *end = strchrnul(word, ' ');
    *rest = *end ? end + 1 : end;
    *end = '\0';
    return word;
}

static uint32_t next_number(char **rest) {
    uint32_t number = 0;
    for (const char *digit = next_word(rest); *digit; digit++)
        number = 10 * number + (*digit - '0');
    return number;
}

/* The kernel's own counts and channels must not make the program's values depend on a notice. */
static uint32_t next_untainted(char **rest) {
    return __kit_untainted(next_number(rest));
}

long traffic_take_print_result(bool *is_full) {
    char notice[32] = {0}, *rest = notice;
    machine_recv(notice, sizeof notice - 1);
    notice[strcspn(notice, "\n")] = '\0';
    clock_invalidate();
    bool is_done = strcmp(next_word(&rest), "done") == 0;
    long number = next_untainted(&rest);
    *is_full = strcmp(next_word(&rest), "full") == 0;
    return is_done ? number : number > 0 ? -number : -EIO;
}

long traffic_take_result(void) {
    return traffic_take_print_result(&(bool){false});
}

/* Otherwise a thread could not wait for room, and so the recorder holds the whole guest up. */
bool traffic_confirms_prints(void) {
    return has_stdio && !traffic_has_ended && !is_read_by_program;
}

static struct endpoint next_endpoint(char **rest) {
    const char *address = next_word(rest);
    return endpoint_parse(address, next_number(rest));
}

static void obey_setup(const char *verb, char *rest) {
    if (strcmp(verb, "window") == 0) {
        send_window = next_untainted(&rest);
        traffic_is_live = true;
    } else if (strcmp(verb, "stdio") == 0) {
        has_stdio = true;
    } else if (strcmp(verb, "host") == 0) {
        boot_add_host(rest);
    } else if (strcmp(verb, "folder") == 0) {
        tree_add(rest, NODE_FOLDER);
    } else if (strcmp(verb, "cwd") == 0) {
        tree_enter(tree_add(rest, NODE_FOLDER));
    } else if (strcmp(verb, "file") == 0) {
        uint32_t channel = next_untainted(&rest), size = next_untainted(&rest);
        int64_t modified = next_untainted(&rest) * SECOND;
        host_file_add(rest, channel, size, modified);
    } else if (strcmp(verb, "scratch") == 0) {
        scratch_add(rest);
    } else if (strcmp(verb, "writable") == 0) {
        lasting_add(rest);
    } else if (strcmp(verb, "run") == 0) {
        is_in_setup = false;
    }
}

static int error_of(const char *reason) {
    if (strcmp(reason, "refused") == 0) return ECONNREFUSED;
    if (strcmp(reason, "timeout") == 0) return ETIMEDOUT;
    if (strcmp(reason, "unavailable") == 0) return EADDRNOTAVAIL;
    return strcmp(reason, "forbidden") == 0 ? ENETUNREACH : EHOSTUNREACH;
}

static void obey_for_channel(const char *verb, uint32_t channel, char *rest) {
    struct stream *stream = stream_on_channel(channel);
    bool is_open = strcmp(verb, "open") == 0, is_reset = strcmp(verb, "reset") == 0;
    if (is_open || strcmp(verb, "connected") == 0) {
        struct endpoint remote = next_endpoint(&rest), local = next_endpoint(&rest);
        uint32_t last_field = next_untainted(&rest);
        if (is_open)
            connection_arrived(channel, remote, (struct endpoint){local.address, last_field});
        else connection_established(last_field, channel, local);
        if ((stream = stream_on_channel(channel))) stream->window = next_untainted(&rest);
    } else if (is_reset || strcmp(verb, "eof") == 0) {
        if (!stream) host_file_end(channel, !is_reset);
        else if (!is_reset) stream_end_input(stream);
        else stream_fail(stream, strcmp(next_word(&rest), "timeout") ? ECONNRESET : ETIMEDOUT);
    } else if (stream && strcmp(verb, "broken") == 0) {
        stream_break(stream, ECONNRESET);
    } else if (stream && strcmp(verb, "room") == 0) {
        stream->is_full = false;
        file_changed(&stream->file);
    } else if (stream && strcmp(verb, "sent") == 0) {
        stream->unacknowledged -= next_untainted(&rest);
        stream->window = next_untainted(&rest);
        file_changed(&stream->file);
    }
}

static void obey(char *rest, bool is_waiting) {
    const char *verb = next_word(&rest);
    if (strcmp(verb, "ready") == 0) {
        ready_messages = next_untainted(&rest);
    } else if (strcmp(verb, "alarm") == 0) {
        alarm_time = NEVER;
    } else if (strcmp(verb, "timer") == 0) {
        is_caught_up = true;
        if (is_waiting) timers_expire(timers_earliest());
    } else if (strcmp(verb, "stop") == 0) {
        traffic_is_stopping = true;
        signal_send_stop();
    } else if (strcmp(verb, "clock") == 0) {
        clock_set_wall_lead(atoll(rest));
    } else if (strcmp(verb, "failed") == 0) {
        uint32_t ticket = next_untainted(&rest);
        connection_failed(ticket, error_of(rest));
    } else if (is_in_setup) {
        obey_setup(verb, rest);
    } else {
        uint32_t channel = next_untainted(&rest);
        obey_for_channel(verb, channel, rest);
    }
}

static void receive(bool is_waiting) {
    if (ready_messages == 0) unread_tell();
    struct contrail_message received = is_holding ? held : machine_recv(message, MESSAGE_BYTES);
    is_holding = false;
    is_caught_up = false;
    traffic_intakes++;
    if (ready_messages > 0) ready_messages--;
    else clock_invalidate();

    struct stream *stream = stream_on_channel(received.channel);
    if (received.length == 0) {
        traffic_has_ended = true;
        /* A stop may have cut a message, and many programs take any failed read for its end. So
         * the reads go on waiting, until the program is ended as if by SIGKILL. */
        if (!traffic_is_stopping) streams_end_all_input();
    } else if (stream) {
        stream_deliver(stream, message, received.length);
    } else if (received.channel == CONTROL_CHANNEL) {
        message[received.length] = '\0';
        for (char *rest = message; rest && *rest;) obey(strsep(&rest, "\n"), is_waiting);
    } else if (is_in_setup && received.channel == ARGUMENTS_CHANNEL) {
        boot_add_arguments(message, received.length);
    } else if (is_in_setup && received.channel == ENVIRONMENT_CHANNEL) {
        boot_add_environment(message, received.length);
    } else {
        host_file_deliver(received.channel, message, received.length);
    }
}

void traffic_start(void) {
    static const char greeting[] = "start 4\nstart 3\nstart 2\nkit 5\n", setup[] = "setup\n";
    contrail_send(greeting, strlen(greeting), CONTROL_CHANNEL);
    held = machine_recv(message, MESSAGE_BYTES);
    is_holding = true;
    if (held.channel != CONTROL_CHANNEL || strncmp(message, setup, strlen(setup)) != 0) return;
    had_setup = is_in_setup = true;
    while (is_in_setup && !traffic_has_ended) receive(false);
    if (is_in_setup) machine_exit(0);
}

static void receive_batch(void) {
    if (traffic_has_ended) return;
    if (ready_messages == 0 && !is_holding) traffic_request("wait 0\n");
    receive(false);
    while (ready_messages > 0 && !traffic_has_ended) receive(false);
}

/* What a wait is for may have come in time, while the guest was busy. So that is taken in first. */
static void expire_timers(void) {
    /* The rest of one batch, and a new one. Either may be two messages that were not announced. */
    enum { MOST_LOOKS = 4 };
    if (timers_earliest() == NEVER) return;
    int64_t now = clock_recent();
    bool may_look = traffic_is_live && !is_read_by_program;
    for (int look = 0; may_look && look < MOST_LOOKS; look++)
        if (!is_caught_up && timers_earliest() <= now) receive_batch();
    timers_expire(now);
}

void traffic_wait(void) {
    if (timers_earliest() < alarm_time - ALARM_SLACK) {
        alarm_time = timers_earliest();
        traffic_request("alarm %lld\n", alarm_time);
    }
    receive(true);
    expire_timers();
}

void traffic_poll(void) {
    if (traffic_has_ended) return;
    receive_batch();
    expire_timers();
}

void traffic_poll_if_live(void) {
    if (traffic_is_live && !is_read_by_program) traffic_poll();
}

bool traffic_is_overdue(void) {
    static const char request[] = "change slice\n";
    if (!traffic_is_live || traffic_has_ended || is_read_by_program) return false;
    char notice[32];
    contrail_send(request, sizeof request - 1, CONTROL_CHANNEL);
    /* A length has no taint, so the program's branches do not come to depend on the notice. */
    return machine_recv(notice, sizeof notice).length == sizeof "done 50000000\n" - 1;
}

bool traffic_can_dial(void) {
    return had_setup && !traffic_has_ended;
}

/* For a program that reads its messages itself. */
struct contrail_message contrail_recv(void *buffer, uint32_t capacity) {
    is_read_by_program = true;
    clock_invalidate();
    if (!is_holding || capacity == 0) return machine_recv(buffer, capacity);
    struct contrail_message part = {MIN(capacity, held.length), held.channel};
    memcpy(buffer, message, part.length);
    held.length -= part.length;
    memmove(message, message + part.length, held.length);
    is_holding = held.length > 0;
    return part;
}
