/* Takes payments by card or voucher, and gives receipts in Base64. It has a bug: see docs/users/leaks.md. */
#include <netinet/in.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static unsigned char payment[18];

static void take_payment(const char *request) {
    const char *means = strrchr(request, '=') + 1;
    memcpy(payment, means, strnlen(means, sizeof payment));
}

static void print_receipt(int client) {
    static const char digits[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    char receipt[sizeof payment / 3 * 4 + 1] = {0};
    for (size_t i = 0; i < sizeof receipt - 1; i++) {
        const unsigned char *group = payment + i / 4 * 3;
        receipt[i] = digits[(group[0] << 16 | group[1] << 8 | group[2]) >> (18 - i % 4 * 6) & 63];
    }
    dprintf(client, "HTTP/1.1 200 OK\r\nContent-Length: %zu\r\n\r\n%s\n", sizeof receipt, receipt);
}

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(80)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char request[1024] = {0}, target[256];
        if (read(client, request, sizeof request - 1) <= 0) continue;
        if (sscanf(request, "GET %255s", target) != 1 || !strchr(target, '=')) continue;
        take_payment(target);
        print_receipt(client);
    }
}
