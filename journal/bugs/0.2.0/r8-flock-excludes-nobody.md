# R8. `flock` excluded nobody

**Found by.** The tester of the kit against Linux.

**How it showed.** Two threads that each added 20 under the lock reached 20.

**The cause.** The kit always granted it, since there is no other process. But such a lock belongs to an open file.

**The fix.** Each file counts its holders, and others wait.

**Tests.** `flock_admits_one_writer_or_many_readers`.
