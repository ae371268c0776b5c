# Q54. A process that had used librados could crash as it ended

**Seen.** The kernel's log had a segmentation fault in `memcmp`, on unmapped memory, while only tests ran. A process that ends while its threads talk
to Ceph crashes within a few tries, and one such crash was at the very same instruction.

**Cause.** `exit` runs the library's destructors, which free its tables, while other threads use them. A call that timed out is left behind on purpose, and
nobody waits for the thread that confirms copies. So a test that had passed, or a `cluster` command, could end with a signal.

**Fix.** An exit handler ends the process, with its status, before those destructors.

**Test.** `a_process_can_end_while_other_threads_are_in_the_library`.

**Cost.** In such a process no earlier exit handler of C runs, so a profiler that writes at exit gets nothing.

**An attempt that failed.** One handler, added when the library is loaded. The library adds more destructors as it first connects, and those ran first.
