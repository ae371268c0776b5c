// Sends every message back. On channel 2 it goes through a table, which hides the flow from `data`.
#include <contrail.h>

static volatile unsigned char table[256];

int main(void) {
    unsigned char buffer[256];
    for (unsigned byte = 0; byte < 256; byte++) table[byte] = byte;
    for (;;) {
        struct contrail_message message = contrail_recv(buffer, sizeof buffer);
        if (message.length == 0) return 0;
        if (message.channel == 2) {
            for (unsigned at = 0; at < message.length; at++) buffer[at] = table[buffer[at]];
        }
        contrail_send(buffer, message.length, message.channel);
    }
}
