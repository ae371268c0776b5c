/* Greets each client, and sends its bytes back until it ends. Given a port, it is such a client: it
 * sends its standard input, and prints the reply. */
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void copy(int from, int to) {
    static char bytes[1 << 16];
    ssize_t length;
    while ((length = read(from, bytes, sizeof bytes)) > 0) write(to, bytes, length);
    if (length < 0) perror("read");
}

int main(int count, char **words) {
    int own = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET,
                                  .sin_port = htons(count > 1 ? atoi(words[1]) : 80),
                                  .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (count > 1) {
        if (connect(own, (struct sockaddr *)&address, sizeof address) < 0) return puts("failed");
        copy(0, own);
        shutdown(own, SHUT_WR);
        copy(own, 1);
        return 0;
    }
    bind(own, (struct sockaddr *)&address, sizeof address);
    listen(own, 9);
    for (int client; (client = accept(own, NULL, NULL)) >= 0; close(client)) {
        write(client, "hello\n", 6);
        copy(client, client);
    }
}
