# Q226. A length waited for chunks that were not its own

**How it showed.** By reading the fix of [L9](l9-upload-does-not-mend.md). A recorder that sent chunks faster than a node read them back was answered `busy` for as long as it went on, and so saved no further length.

**Cause.** Each repeat of the manifest waited for every chunk that the folder had by then.

**Fix.** It waits only for those that it names. They were written first, so they are hashed first.

The end of a run had a like fault. A repeat of a final manifest hashes the whole run, and then the check of L9 took one step, and the next repeat began all over. Now that repeat leaves the second check out.

**Tests.** `mending.rs` `a_length_does_not_wait_for_later_chunks_that_come_faster_than_they_are_checked` and `the_end_of_a_run_is_checked_whole_at_most_once`.

**Left.** If over ten seconds of hashing remain when a run ends, the whole run is read back once before its end is acknowledged.
