# AD1. Each takeover stored another copy of the answer so far

**Found by** the tester of the fix for [K33](k33-a-long-answer-begins-again.md), which brought it.

**How it showed.** After four orderly restarts, an answer of 80 MB took 229 MB, of which only one copy counted against its user. In a store that was half full, the copies evicted graphs.

**Cause.** A successor copies the stored rows at once, and earlier attempts' parts went only when the query was done.

**Fix.** A successor first deletes all earlier parts but the listed ones, and those as soon as it has listed its own copy.

**Left.** Until then the store has the rows twice, and the user is charged once.

**Test.** `the_store_holds_a_beginning_at_most_twice_however_often_it_is_copied`.
