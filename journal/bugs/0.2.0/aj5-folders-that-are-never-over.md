# AJ5. Two kinds of folder are in doubt for good

**Found by** the tester of the recorder's fixes.

**How it showed.** Searches stayed incomplete after a recorder in a container was killed, and beside a first part whose service was recorded again.

**Cause.** The fix of AI6 compared the numbers of mounts, which differ in each container. And a first part kept its lock and its pulse until the process ended.

**Fix.** A mount is known by its entry in `/sys/fs`, which ext4 and XFS make anew each time. On other file systems only a reboot, or a disk that takes no writes, now shows that beats may be missing. A part is released when the next begins.

**Test.** `an_idle_service_whose_clock_is_set_far_back_ends_one_recording_and_saves_the_next`. The first has only its script.
