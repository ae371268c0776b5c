// Like numbers.c, for the ways in which C++ parses and prints numbers.
#include <charconv>
#include <format>
#include <sstream>

extern "C" {
#include <contrail.h>
}

#define SEND(expression) send(expression, 10 * __LINE__ + 1)

static void send(const std::string &text, uint32_t channel) {
    contrail_send(text.data(), text.size(), channel);
}

template <typename Number> static void send(Number number, uint32_t channel) {
    contrail_send(&number, sizeof number, channel);
}

int main() {
    char first[64], second[64], text[512];
    while (uint32_t length = contrail_recv(first, 63).length) {
        first[length] = '\0';
        contrail_recv(second, sizeof second);
        double number = atof(first), plain;
        long long whole;
        if (std::istringstream(first) >> whole) SEND(whole);
        if (std::istringstream(first) >> plain) SEND(plain);
        if (std::from_chars(first, first + length, whole).ec == std::errc()) SEND(int(whole));
        SEND(std::string(text, std::to_chars(text, std::end(text), number).ptr));
        // A stream takes the decimal point from its locale.
        std::string streamed = (std::ostringstream() << number).str();
        std::erase(streamed, '.');
        SEND(streamed);
        SEND(std::format("{:.2f}", number));
        SEND(std::format("{}", -int(*first)).front());
    }
}
