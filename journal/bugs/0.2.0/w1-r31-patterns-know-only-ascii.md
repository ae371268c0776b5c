# W1, R31. Patterns knew only ASCII

**Found by** the tester of the clients and the tester of the kit.

**How it showed.** `-i --matches köln` missed `KÖLN`, and `--field 'customer=(\w+)'` counted Müller and Möller as `M`.

**Cause.** Expressions were compiled without Unicode, so that `\xc8` is a byte.

**Fix.** They are compiled with it, and byte escapes, `.` and negated classes are rewritten to take raw bytes too. Whole words and `--group word` know all letters. **Costs:** an automaton may take 16 MiB, where it had 128 KiB, since one `\w` takes 50 KB. The old limit holds for the expression with tiny classes. `\b` is slower in events that are not ASCII, and `\W` no longer takes a byte that is in no character.

**Test.** `an_expression_knows_all_letters_and_still_finds_raw_bytes`, `whole_words_have_the_letters_of_every_script`.
