# Edits some files of libc++ to use libc++.h. Each edit stays on its line, and the first is a comment.
1s|^|#include <numbers/libc++.h> |

# A stream copies each character of a number from a table of its own.
s/^  if (__a_end == __a && (__ct == __atoms\[24\]/__kit::appended_text __marker(__a_end, __ct); &/
s/^  if (__ct == __decimal_point) {/__kit::appended_text __marker(__a_end, __ct); &/
s/\*__nc = __src\[/*__nc = __kit::mark_of(*__w) | __src[/

# from_chars of a zero, and to_chars of any floating-point number.
s/^      __value = 0;/__value = __builtin_is_constant_evaluated() ? 0 : __kit::zero_from(__first, __p);/
s/return _Floating_to_chars</return __kit::printed_text(__first, __value) << _Floating_to_chars</

# std::format of a sign, `inf` and `nan`.
s/^  bool __negative = std::signbit(__value);/uint32_t __mark = __kit::mark_of_number(__value); &/
s/, bool __isnan) {$/, bool __isnan, uint32_t __mark) {/
s/, std::isnan(__value));$/, std::isnan(__value), __mark);/
/^  __last = std::copy_n(&("infnan/s/$/ __kit::apply_mark(__buffer, __last - __buffer, __mark);/
/^      __buffer, __value, __negative, /s/$/ *__buffer.begin() |= __mark;/
/__insert_sign(__begin, /s/$/ if (__first != __begin) *__begin |= __kit::mark_of_number(__value);/
