# D4. A spool on a read-only disk is never sent, and the service cannot start

**Found by** the tester of the clients.

**How it showed.** After ext4 had aborted, neither the recorder nor `upload` sent a readable spool, and a restart exited with 1.

**Cause.** The sender insisted on writing `spool.json`, and on opening the lock for writing. A read-only disk counted as a wrongly chosen folder.

**Fix.** The sender goes on with the address in memory, and removes no chunk while the file is behind. The lock is opened for reading. The service starts unrecorded.

**Cost.** Such a spool cannot be marked as sent. If its upload was never written down, each later recorder saves it once more, under a suffix.

**Test.** `a_spool_whose_address_cannot_be_written_is_sent_and_keeps_its_chunks_meanwhile`. The lock and the start need a mount, and were checked only by the tester's script.
