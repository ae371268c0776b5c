# AJ2. A flow is complete though its service runs on in another recording

**Found by** the tester of the recorder's fixes.

**How it showed.** After a step back of the clock, `sinks --across` had no leg and status 0, though `part-2` had passed the data on.

**Cause.** The first part ended with times in the future, and so passed for saved beyond the question.

**Fix.** A run that is known to be over has never caught up. A folder is over no sooner than its last event.

**Test.** `a_run_that_was_cut_short_while_its_clock_was_ahead_has_not_caught_up`.
