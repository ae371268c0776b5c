// What libc++'s containers, strings and smart pointers expect of the compiled library.
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <new>
#include <string>
#include <unordered_map>

void *operator new(std::size_t size) {
    void *block = std::malloc(size);
    if (!block) std::abort();
    return block;
}

void *operator new[](std::size_t size) { return operator new(size); }
void *operator new(std::size_t size, const std::nothrow_t &) noexcept { return std::malloc(size); }
void operator delete(void *block) noexcept { std::free(block); }
void operator delete(void *block, std::size_t) noexcept { std::free(block); }
void operator delete[](void *block) noexcept { std::free(block); }
void operator delete[](void *block, std::size_t) noexcept { std::free(block); }

extern "C" {
void *__dso_handle;
void __cxa_pure_virtual() { std::abort(); }
}

const std::nothrow_t std::nothrow{};

_LIBCPP_BEGIN_NAMESPACE_STD

// A hash table's count of buckets.
size_t __next_prime(size_t least) {
    for (size_t candidate = least < 2 ? 2 : least;; candidate++) {
        size_t divisor = 2;
        while (divisor * divisor <= candidate && candidate % divisor != 0) divisor++;
        if (divisor * divisor > candidate) return candidate;
    }
}

__shared_count::~__shared_count() {}
__shared_weak_count::~__shared_weak_count() {}
const void *__shared_weak_count::__get_deleter(const type_info &) const noexcept { return nullptr; }

// Both counts hold one less than the number of owners.
void __shared_weak_count::__release_weak() noexcept {
    if (__shared_weak_owners_-- == 0) __on_zero_shared_weak();
}

__shared_weak_count *__shared_weak_count::lock() noexcept {
    if (__shared_owners_ < 0) return nullptr;
    __shared_owners_++;
    return this;
}

template <typename Number> static string printed(const char *format, Number number) {
    string text(snprintf(nullptr, 0, format, number), '\0');
    snprintf(&text[0], text.size() + 1, format, number);
    return text;
}

string to_string(int number) { return printed("%d", number); }
string to_string(long number) { return printed("%ld", number); }
string to_string(long long number) { return printed("%lld", number); }
string to_string(unsigned number) { return printed("%u", number); }
string to_string(unsigned long number) { return printed("%lu", number); }
string to_string(unsigned long long number) { return printed("%llu", number); }
string to_string(double number) { return printed("%f", number); }

_LIBCPP_END_NAMESPACE_STD
