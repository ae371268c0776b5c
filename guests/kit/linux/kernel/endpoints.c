/* Addresses with ports, as text and as `struct sockaddr`. */
#include <arpa/inet.h>

#include "streams.h"

enum { IPV4_OFFSET = 12 };

static const struct in6_addr any_ipv4 = {.s6_addr = {[10] = 0xff, 0xff}};

/* Text that is no address gives 0.0.0.0. */
struct endpoint endpoint_parse(const char *address, uint16_t port) {
    struct endpoint endpoint = {any_ipv4, port};
    if (strchr(address, ':')) inet_pton(AF_INET6, address, &endpoint.address);
    else inet_pton(AF_INET, address, endpoint.address.s6_addr + IPV4_OFFSET);
    return endpoint;
}

int endpoint_family(const struct endpoint *endpoint) {
    return IN6_IS_ADDR_V4MAPPED(&endpoint->address) ? AF_INET : AF_INET6;
}

void endpoint_print_address(const struct endpoint *endpoint, char text[INET6_ADDRSTRLEN]) {
    int family = endpoint_family(endpoint);
    const uint8_t *bytes = endpoint->address.s6_addr + (family == AF_INET ? IPV4_OFFSET : 0);
    inet_ntop(family, bytes, text, INET6_ADDRSTRLEN);
}

bool endpoint_is_loopback(const struct endpoint *endpoint) {
    if (endpoint_family(endpoint) == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&endpoint->address);
    return endpoint->address.s6_addr[IPV4_OFFSET] == IN_LOOPBACKNET;
}

bool endpoint_is_any(const struct endpoint *endpoint) {
    return IN6_IS_ADDR_UNSPECIFIED(&endpoint->address) ||
           IN6_ARE_ADDR_EQUAL(&endpoint->address, &any_ipv4);
}

long endpoint_read(struct endpoint *endpoint, int family, const struct sockaddr *from,
                   socklen_t length) {
    if (family == AF_INET && length >= sizeof(struct sockaddr_in)) {
        const struct sockaddr_in *ipv4 = (const struct sockaddr_in *)from;
        *endpoint = (struct endpoint){any_ipv4, ntohs(ipv4->sin_port)};
        memcpy(endpoint->address.s6_addr + IPV4_OFFSET, &ipv4->sin_addr, sizeof ipv4->sin_addr);
    } else if (family == AF_INET6 && length >= sizeof(struct sockaddr_in6)) {
        const struct sockaddr_in6 *ipv6 = (const struct sockaddr_in6 *)from;
        *endpoint = (struct endpoint){ipv6->sin6_addr, ntohs(ipv6->sin6_port)};
    } else {
        return -EINVAL;
    }
    return 0;
}

/* To a socket of IPv4, an address of IPv6 reads as 0.0.0.0. */
void endpoint_write(const struct endpoint *endpoint, int family, struct sockaddr *to,
                    socklen_t *length) {
    if (!to) return;
    union {
        struct sockaddr_in6 ipv6;
        struct sockaddr_in ipv4;
    } address = {{.sin6_family = family, .sin6_port = htons(endpoint->port)}};
    socklen_t size = sizeof(sa_family_t);
    if (family == AF_INET6) {
        size = sizeof address.ipv6;
        address.ipv6.sin6_addr = endpoint->address;
    } else if (family == AF_INET) {
        size = sizeof address.ipv4;
        if (endpoint_family(endpoint) == AF_INET)
            memcpy(&address.ipv4.sin_addr, endpoint->address.s6_addr + IPV4_OFFSET,
                   sizeof(in_addr_t));
    }
    memcpy(to, &address, MIN(*length, size));
    *length = size;
}
