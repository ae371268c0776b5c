# Z12 and K2. After a mistaken `osd lost`, the supervisors deleted acknowledged recordings

**Found by** a reader of the code (K2), and shown by the tester of the store.

**How it showed.** Two holders were destroyed, and the third was away. Seconds after `osd lost` for all three, three of four recordings were gone, and stayed so when the sound disk returned.

**Cause.** The rule for a revert counted `osd is down` as searched, and passed an empty list of sources. Only Ceph's own refusal protected the data, and `osd lost` lifts that.

**Fix.** As for [N1](n1-read-errors-delete-a-chunk.md). Every source must run and say itself that it lacks the write, whatever an operator has declared.

**Cost.** `osd lost` alone no longer cures a cut write. The manual has the further command.

**Test.** `objects_are_kept_whose_last_holder_is_away_and_was_declared_lost`, and `no_write_is_taken_back_while_an_uncounted_daemon_may_have_a_newer_version`.
