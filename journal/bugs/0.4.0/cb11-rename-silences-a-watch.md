# CB11. Renaming a live run silenced its watch

**Seen.** The tester of the clients renamed a watched run, which then leaked. The watch raised nothing, and seemed up to date. The bug came with watches, after 0.4.0.

**Cause.** A run that had left the name was taken for deleted, and a deleted run that has been checked needs no alert.

**Fix.** The watch asks whether the cluster still has the run. If so, and the run has not ended, it raises `unread`.

**Test.** `a_watch_says_that_a_live_run_was_renamed_though_it_had_checked_all_of_it`.
