# I2. `.` counted neither letters nor bytes, and `\b` was inexact

**Found by** the tester of the fix of W1.

**How it showed.** `to=Köln;` matched both `[^;]{4}` and `[^;]{5}`. After the fix of [I1](i1-whole-words-in-binary-events.md), `\bller` matched in `Müller`.

**Cause.** So that they would take a byte that is in no character, `.` also took any byte beyond ASCII, and `\b` was also ASCII's. An expression cannot look around to see whether a byte is in a character.

**Fix.** The text is changed instead: each such byte is shown to the library as 0xff, which is in no character and follows none. An expression that has an escape such as `\x00` sees the true bytes, and counts bytes, as all did in 0.2.0.

**Cost.** Each event is checked for UTF-8, and one that fails is copied.

**Test.** `an_expression_counts_either_characters_or_bytes_and_knows_where_words_end`.
