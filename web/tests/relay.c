// Passes what comes on channel 100 to the connection that was announced last, less any `to=NAME`.

#include <contrail.h>
#include <stdlib.h>
#include <string.h>

#define CONTROL_CHANNEL 4294967293u

int main(void) {
    char buffer[256];
    unsigned latest = 1;
    contrail_send("start 1\n", 8, CONTROL_CHANNEL);
    for (;;) {
        struct contrail_message message = contrail_recv(buffer, sizeof buffer - 1);
        if (message.length == 0) return 0;
        buffer[message.length] = 0;
        if (message.channel == CONTROL_CHANNEL) latest = atoi(strchr(buffer, ' '));
        unsigned skipped = strncmp(buffer, "to=", 3) ? 0 : strcspn(buffer, " ");
        if (message.channel == 100) contrail_send(buffer + skipped, message.length - skipped, latest);
    }
}
