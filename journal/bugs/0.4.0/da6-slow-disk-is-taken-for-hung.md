# After a crash, a slow disk was taken for a hung one

**Found by** the tester of the recorder's fixes. It came with [the limit on a hung disk](be9-dead-service-is-not-restarted.md), and was never released.

**How it showed.** A service took 100 MB on a disk that writes 2 MiB a second, and crashed. The recorder gave the disk up, and the run had no manifest.

**Cause.** A small write that did not end in 20 s was taken for proof of a hang, but it can wait behind a backlog.

**Fix.** The disk is given up only if its block device has also completed no read or write in those 20 s, by the kernel's counts. If there are no counts, it is never given up.

**Cost.** That undoes the limit for file systems without a block device of their own, such as NFS, btrfs, ZFS and overlays, and for a frozen file system whose device others still use.
There a dead service is not started again until the disk answers, as in 0.4.0.

**Test.** `the_recorder_of_a_crashed_service_waits_for_a_disk_that_is_only_slow`. The test of the hung disk now also supplies counts that stand still.
