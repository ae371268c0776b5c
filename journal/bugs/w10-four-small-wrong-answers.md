# W10. Four small wrong answers

**Seen.** `--text ERROR` over a range marked `18 ER`. `--compared --json` hid that its window had ended. A bit field of 5 was shown as 141. `--fault` blamed `a1` for `clock`.

**Cause.** Each dropped a fact: the text's offset in each event, the window, the field's bits, and the call's number.

**Fix.** `--text` makes a term for each place. The window and `cut_short` are in the one result that text and JSON are printed from. `Global` carries the bits, from DWARF 4 or 5. The registers are chosen by `a7`.

**Test.** `a_text_is_looked_for_in_each_event_of_a_range`, `a_window_of_comparisons_that_ends_early_says_so_in_json_too`, `a_bit_field_is_shown_without_its_neighbours` and `a_bad_buffer_is_blamed_only_on_the_registers_that_its_call_reads`.

**Cost.** `--text` refuses a range with the text at over 256 places.
