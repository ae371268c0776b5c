/* IPv4 addresses as text. The only name that resolves is `localhost`. */
#include <arpa/inet.h>
#include <ctype.h>
#include <errno.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "descriptors.h"

const struct in6_addr in6addr_any;

int inet_pton(int family, const char *text, void *address) {
    if (family != AF_INET) return kit_fail(EAFNOSUPPORT);
    unsigned char bytes[4];
    for (int i = 0; i < 4; i++) {
        char *end;
        unsigned long byte = strtoul(text, &end, 10);
        if (!isdigit((unsigned char)*text) || byte > 255 || *end != (i < 3 ? '.' : '\0')) return 0;
        bytes[i] = byte;
        text = end + 1;
    }
    memcpy(address, bytes, sizeof bytes);
    return 1;
}

const char *inet_ntop(int family, const void *address, char *text, socklen_t capacity) {
    const unsigned char *bytes = address;
    if (family != AF_INET) return kit_fail(EAFNOSUPPORT), NULL;
    int length = snprintf(text, capacity, "%u.%u.%u.%u", bytes[0], bytes[1], bytes[2], bytes[3]);
    return (socklen_t)length < capacity ? text : (kit_fail(ENOSPC), NULL);
}

int inet_aton(const char *text, struct in_addr *address) {
    return inet_pton(AF_INET, text, address);
}

in_addr_t inet_addr(const char *text) {
    struct in_addr address;
    return inet_aton(text, &address) ? address.s_addr : INADDR_NONE;
}

char *inet_ntoa(struct in_addr address) {
    static char text[INET_ADDRSTRLEN];
    inet_ntop(AF_INET, &address, text, sizeof text);
    return text;
}

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints,
                struct addrinfo **list) {
    if (hints && hints->ai_family != AF_UNSPEC && hints->ai_family != AF_INET) return EAI_FAMILY;
    struct sockaddr_in address = {.sin_family = AF_INET};
    if (!host && hints && hints->ai_flags & AI_PASSIVE) host = "0.0.0.0";
    if (!host || strcmp(host, "localhost") == 0) host = "127.0.0.1";
    if (!inet_aton(host, &address.sin_addr)) return EAI_NONAME;
    if (service) {
        char *end;
        unsigned long port = strtoul(service, &end, 10);
        if (*end || port > UINT16_MAX) return EAI_SERVICE;
        address.sin_port = htons(port);
    }
    struct addrinfo *entry = malloc(sizeof *entry + sizeof address);
    if (!entry) return EAI_MEMORY;
    *entry = (struct addrinfo){
        .ai_family = AF_INET,
        .ai_socktype = SOCK_STREAM,
        .ai_protocol = IPPROTO_TCP,
        .ai_addrlen = sizeof address,
        .ai_addr = memcpy(entry + 1, &address, sizeof address),
    };
    *list = entry;
    return 0;
}

void freeaddrinfo(struct addrinfo *list) {
    free(list);
}

int getnameinfo(const struct sockaddr *address, socklen_t length, char *host,
                socklen_t host_capacity, char *service, socklen_t service_capacity, int flags) {
    const struct sockaddr_in *internet = (const struct sockaddr_in *)address;
    if (length < sizeof *internet || address->sa_family != AF_INET) return EAI_FAMILY;
    if (flags & NI_NAMEREQD) return EAI_NONAME;
    if (host && !inet_ntop(AF_INET, &internet->sin_addr, host, host_capacity)) return EAI_OVERFLOW;
    if (!service) return 0;
    socklen_t needed = snprintf(service, service_capacity, "%u", ntohs(internet->sin_port));
    return needed < service_capacity ? 0 : EAI_OVERFLOW;
}

const char *gai_strerror(int error) {
    switch (error) {
    case EAI_FAMILY: return "only IPv4 is supported";
    case EAI_SERVICE: return "the service is not a port number";
    case EAI_MEMORY: return "out of memory";
    case EAI_OVERFLOW: return "the buffer is too small";
    default: return "the name is not known";
    }
}
