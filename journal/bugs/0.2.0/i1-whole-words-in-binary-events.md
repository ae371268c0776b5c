# I1. Whole words were missed in binary events

**Mended.** The fix of W1 brought it, and the tester of that fix found it. It broke P60.

**How it showed.** `--whole-word --contains alice` and `--matches '\balice\b'` missed the value in a MessagePack map, whose short strings begin with a byte from 0xa0 to 0xbf.

**Cause.** The library's Unicode `\b` looks back over continuation bytes, and takes the letter before them for the neighbour.

**Fix.** A search for whole words finds its text, and decodes the characters at both edges itself. A user's own expression has no way to look behind, so its `\b` is now either Unicode's boundary or ASCII's.

**Cost.** `\b` still also matches between an ASCII letter and another, as in 0.2.0, so `\bller` finds `Müller`. It misses a word beyond ASCII that follows a letter and such a byte. The fix of [I2](i2-dot-splits-a-letter.md) mended both.

**Tests.** `whole_words_have_the_letters_of_every_script` and `an_expression_knows_all_letters_and_still_finds_raw_bytes`, whose new cases failed before the fix.
