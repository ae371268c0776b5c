# A dead service waited for a hung disk, or for the cluster

**Found by** the tester of the recorder.

**How it showed.** A service crashed while its spool's disk hung, and the recorder neither said so nor exited. One that called `exit(1)` while the cluster was away was not restarted either.

**Cause.** Nothing looked at the guest's end before its recording was stored, and only a crash began the recorder's ten seconds.

**Fix.** The end is [told at once](be8-crash-after-a-full-disk-is-not-told.md). Any end of a listening guest that nobody asked for begins the ten seconds. A thread then probes the disk, and ends the process with 1 if a small write hangs for 20 s [while the device completes nothing](da6-slow-disk-is-taken-for-hung.md).
A fixed limit on the last save would also have thrown away the backlog of a disk that is only slow.

**Cost.** What waits in memory for a hung disk is lost then. A listening guest that exits by itself can now leave its run in the spool, with the status 75.
After a signal, the recorder still waits for a hung disk, until its service manager kills it.

**Tests.** `the_recorder_of_a_crashed_service_says_so_and_exits_though_its_disk_hangs` and `the_recorder_of_a_service_that_has_exited_does_not_wait_for_its_cluster`.
