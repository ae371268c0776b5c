# A short delay stopped the saves for twenty times as long

**Found by** the tester of the recorder.

**How it showed.** After one pause of 1.5 s, a service ran for ten seconds with no save, and a kill lost them all. Busy loops on the recorder's core were enough to lose over 2 s, which very likely explains the loss of 2.3 s that was known before.

**Cause.** The next save was put off by twenty times the wall time of the last, so that saves would take only a twentieth of the guest's time. Saves were long, and so easy to hit, since each hashed every page that had changed since the last checkpoint.

**Fix.** A save hashes only the pages that have changed since the save before it, on up to six threads, and its duration no longer affects the spacing. Spacing by CPU time would still have let a guest that rewrites much memory lose many seconds.
The saves have a hasher of their own, since a checkpoint skips a page that has changed and changed back.

**Cost.** A guest that rewrites much memory each second is now held up each second while that is hashed, where it used to be saved less often. That was not timed.
A disk that is behind still adds to the loss, as does the compression of a large checkpoint.

**Tests.** `a_delay_within_a_save_does_not_put_the_next_one_off`. `saves_between_checkpoints_have_the_right_hash_and_change_no_checkpoint` guards the new hashing.
