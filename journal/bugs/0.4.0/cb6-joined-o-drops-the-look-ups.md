# CB6. `cc -oFILE` declared no look-ups

**Seen.** The tester of the clients built a shop with `-oshop.elf`, and `leaks` then missed a card number that left in Base64. The bug came with declared look-ups, after 0.4.0.

**Cause.** The kit's `cc` knew only `-o FILE`, and so marked `a.out`, or nothing.

**Fix.** It takes the joined and the long forms too.

**Test.** `a_table_with_first_values_is_followed_and_any_other_once_it_is_named`.
