# K6. `check-copies` vouched for a copy that had rotted under a running daemon

**Found by** a reader of the code. It was what [Z4](z4-bad-sectors-are-never-refilled.md) left.

**How it showed.** Bytes of one copy were flipped in a running daemon's file, and `check-copies` said that every object had all its copies.

**Cause.** It went by what the last scrub had found, which may be a week old.

**Fix.** Only a read can show rot, so the command has Ceph scrub every group that holds objects, and succeeds only once each scrub has ended since it was first asked (`reading.rs`). The monitors keep the groups that are left, for the next call.
We rejected letting a reading count for some minutes: the command would again vouch for what it has not seen.

**Cost.** Each success reads the whole store once, so a rolling restart does that for each host. While nobody asks, rot is still found within a week.

**Test.** `nobody_vouches_for_a_copy_that_has_rotted_under_a_running_daemon` was expected to fail. It is now plain, and begins with an earlier success.
