// Adds up every 2,000th byte of a message.
#include <contrail.h>

static unsigned char buffer[20000];
volatile int total;

int main(void) {
    contrail_recv(buffer, sizeof buffer);
    for (unsigned at = 0; at < sizeof buffer; at += 2000) total += buffer[at];
}
