/* Keeps the taint of numbers that libc++ parses and prints (see mark.h). Its streams find each
 * digit by a search, and <charconv> and <format> make some text out of constants. libc++.sed puts
 * these to use. */
#pragma once

#include <stddef.h>
#include <stdint.h>

namespace __kit {

#include "mark.h"

/* Marks the text that is appended at `end` while this lives. */
class appended_text {
  public:
    appended_text(char *&end, uint32_t source) : start_(end), end_(end), mark_(mark_of(source)) {}
    ~appended_text() {
        apply_mark(start_, end_ - start_, mark_);
    }

  private:
    char *start_, *&end_;
    uint32_t mark_;
};

template <typename Number> uint32_t mark_of_number(Number number) {
    uint32_t words[(sizeof number + 3) / 4] = {}, mark = 0;
    __builtin_memcpy(words, &number, sizeof number);
    for (size_t i = 0; i < sizeof words / 4; i++) mark |= mark_of(words[i]);
    return mark;
}

/* `printed_text(first, number) << to_chars(first, ...)` marks the text, and gives that result. */
class printed_text {
  public:
    template <typename Number>
    printed_text(char *start, Number number) : start_(start), mark_(mark_of_number(number)) {}

    template <typename Result> Result operator<<(Result result) const {
        apply_mark(start_, result.ptr - start_, mark_);
        return result;
    }

  private:
    char *start_;
    uint32_t mark_;
};

/* Inlined, it would be given constants for the digits, which are known to be zeros. */
__attribute__((noinline)) inline uint32_t zero_from(const char *start, const char *end) {
    return mark_of_text(start, end - start);
}

} // namespace __kit
