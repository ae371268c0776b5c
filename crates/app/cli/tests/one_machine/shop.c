// A shop with a mistake of each kind. A request is a letter, a digit for the order, and a number.
#include <contrail.h>

struct order {
    unsigned cents;
    unsigned is_void : 1, region : 10;
};

struct {
    unsigned limit;
    struct order orders[10];
    unsigned *volatile note;
    void (*volatile hook)(void);
} shop = {.limit = 1000};

static char request[32];

static unsigned number(void) {
    unsigned value = 0;
    for (char *digit = request + 3; *digit; digit++) value = 10 * value + (*digit - '0');
    return value;
}

static void print(unsigned value, unsigned channel) {
    char text[4];
    for (int place = 3; place >= 0; place--, value /= 10) text[place] = "0123456789"[value % 10];
    contrail_send(text, sizeof text, channel);
}

__attribute__((noinline)) static unsigned total(void) {
    unsigned sum = 0;
    for (struct order *order = shop.orders; order < shop.orders + 10; order++) {
        if (order->is_void) continue;
        sum += order->cents;
    }
    return sum;
}

__attribute__((noinline)) static void write_note(void) { *shop.note = 1; }

__attribute__((noinline)) static void close_the_day(void) {
    write_note();
    shop.hook();
    shop.limit = 0;
}

int main(void) {
    shop.note = &shop.limit;
    for (;;) {
        struct contrail_message message = contrail_recv(request, sizeof request - 1);
        if (message.length == 0) return 0;
        request[message.length] = 0;
        struct order *order = &shop.orders[request[1] - '0'];
        switch (request[0]) {
        case 'A': order->cents = number(); break;
        case 'V': order->is_void = number(); break;
        case 'L': shop.limit = number(); break;
        case 'N': shop.note = (unsigned *)number(); break;
        case 'H': shop.hook = (void (*)(void))number(); break;
        case 'T': print(total(), message.channel); break;
        case 'C': close_the_day(); break;
        case 'F':
            if (order->cents > shop.limit) contrail_send("FRAUD", 5, message.channel);
            break;
        }
    }
}
