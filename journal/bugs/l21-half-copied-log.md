# L21. A half-copied log outranks a full one

**How it showed.** It was found by reading. After `accept-loss`, a second's empty store had the new generation at once. If the leader's disk died during
the copying, that part of a log outranked the member's own whole one, led, and had it deleted.

**The cause.** Logs are ranked by generation first, and a store had its generation before it had the log that goes with it.

**The fix.** A leader tells its seconds where its log ends, and each writes that into its new store's note. The store counts only once its log has got so far.
Until then it cannot have acknowledged anything, since every write of that leader comes later in the log. So it does not wait for the guard to notice a quorum.

**The test.** `a_half_copied_log_does_not_outrank_a_whole_one` (`guard/disk.rs`). It gives the positions by hand: no test stops a real daemon halfway through its copy.

**The cost.** One more field in the note and in the report, which 0.1.0 ignores. A member with nothing but half a copy now counts as having lost its disk, so
an operator is asked if the leader's disk dies too.
