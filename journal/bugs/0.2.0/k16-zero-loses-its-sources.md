# K16. A zero, infinite or NaN value can lose its sources (partly mended)

**Found by.** It was known before.

**How it showed.** `sources` omits the input behind such a value.

**The cause.** The code branches on the value, and writes a constant.

**The fix.** `std::format` now marks a sign, `inf` and `nan`. A program's own branch stays open. The specification says that taint
follows no branch, and the kit cannot know which of a program's constants stand for an input.

**No fix is possible under the specification.** In `if (x == 0) put("0")`, the byte that is sent is a constant, and the input reaches
it only through a branch. P1 demands the sequential pass's answer, which then has no source. A compiler that marked what such branches
write would do so for every test of a number, and add sources that the specification denies.

**Tests.** `numbers_keep_their_sources_in_a_guest_made_by_cxx`,
`a_zero_keeps_its_sources_in_a_program_that_prints_it_with_its_own_code`.
