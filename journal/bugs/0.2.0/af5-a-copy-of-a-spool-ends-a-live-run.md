# AF5. Uploading a copy of a spool declares its live run over

**Found by** the tester of the fixes of answers. The fix of A2 brought it.

**How it showed.** A cut-off recorder served on, and somebody uploaded a copy of its spool. A flow into that service then said `unrecorded` and `complete`.

**Cause.** Whoever had a spool's lock took the recorder for gone. A copy has a lock of its own.

**Fix.** The lock's file holds a hash of its own inode and time of birth, and only the original proves an end. A spool of 0.2.0 has none, and counts as the original only if it lies among the spools.

**Cost.** A spool that was moved to another disk no longer tells the cluster that its run is over.

**Test.** `a_copy_of_a_spool_does_not_say_that_its_recorder_has_gone`.
