# D3. A hung disk stops the service

**Found by** the tester of the clients.

**How it showed.** On a frozen file system, a signalled recorder kept its port, a pipe's writer blocked, and a new recorder never ran its guest.

**Cause.** The traffic was closed only after the last save. A pipe had no limit on the disk's silence. The folder is made on the guest's thread.

**Fix.** The traffic is closed while the last save is under way. A pipe's recording stops, and the pipe is read on, once its buffer is full and the disk has been silent for 20 s.

**Cost.** A piped run no longer waits out such a hang.

**The start.** A limit there would leave a service unrecorded for good after one slow sync. So the folder is made on another thread. After 10 s the guest starts without it, and its run waits in memory, as for any hung disk. The wait is there so that a wrongly chosen folder is still refused before anybody is served.

**Test.** `a_signal_closes_the_service_though_the_disk_hangs`, `a_hung_disk_does_not_hold_up_a_pipes_writer`, `a_service_starts_though_the_disk_hangs`.
