# AI8. A run that was cut short is never over

**Found by** the tester of the recorder.

**How it showed.** After a full disk and a restart, no search of that service was `complete` again.

**Cause.** Only the sender of a leftover told the cluster of a run's end.

**Fix.** The recorder's own sender does too, once its service has ended or is being recorded anew. The spool stays until then.

**Test.** `a_recorder_says_when_a_run_that_it_has_cut_short_was_over`.
