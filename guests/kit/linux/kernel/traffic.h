/* The guest's end of the control protocol, which ../../PROTOCOL.md defines. */
#pragma once

#include "kernel.h"

#define CONTROL_CHANNEL 4294967293u
#define ARGUMENTS_CHANNEL 4000000000u
#define ENVIRONMENT_CHANNEL 4000000001u
#define FIRST_WRITTEN_FILE_CHANNEL 4100000000u

extern bool traffic_has_ended;
/* The recorder was told to stop. No peer has ended anything by that. */
extern bool traffic_is_stopping;
/* The setup had a window. Otherwise the traffic is a file, and time passes only with messages. */
extern bool traffic_is_live;
/* Counts the messages that were taken in. */
extern unsigned traffic_intakes;

/* traffic.c */
/* Greets the recorder, and takes in the arguments, the environment and the list of files. */
void traffic_start(void);
__attribute__((format(printf, 1, 2))) void traffic_request(const char *format, ...);
/* Gives the count or the error of the `change` just requested, whose notice passes all others. */
long traffic_take_result(void);
/* Whether a write to standard output or error is such a change. */
bool traffic_confirms_prints(void);
/* The result of one, and whether the next would block. */
long traffic_take_print_result(bool *is_full);
/* Takes in one message, or waits until a timer expires. */
void traffic_wait(void);
/* Takes in what has come, without waiting. */
void traffic_poll(void);
/* The same, unless that would take a message that the program does not yet expect to be taken. */
void traffic_poll_if_live(void);
/* Whether live traffic has gone without a look for a whole time slice. */
bool traffic_is_overdue(void);
/* Whether a request to connect would get an answer. */
bool traffic_can_dial(void);

/* boot.c */
void boot_add_arguments(const void *bytes, size_t length);
void boot_add_environment(const void *bytes, size_t length);
void boot_add_host(const char *line);
