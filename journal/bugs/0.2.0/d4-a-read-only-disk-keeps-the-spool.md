# D4. A spool on a read-only disk is never sent, and the service cannot start

**Found by** the tester of the clients.

**How it showed.** After ext4 had aborted, neither the recorder nor `upload` sent a readable spool, and a restart exited with 1.

**Cause.** The sender insisted on writing `spool.json`, and on opening the lock for writing. A read-only disk counted as a wrongly chosen folder.

**Fix.** The sender goes on with the address in memory, and removes no chunk while the file is behind. The lock is opened for reading. The service starts unrecorded.

**It was then saved again by each later recorder,** even after a deletion, since such a spool cannot note its upload. Now the upload's ID follows from a key that every sender of the spool works out alike, and the node refuses the key of a deleted claim.

**Cost.** One more parameter. Each later recorder still sends the chunks again.

**Test.** `a_spool_whose_address_cannot_be_written_is_sent_and_keeps_its_chunks_meanwhile`. The lock and the start need a mount, and were checked only by the tester's script.
For the key, `each_sender_of_a_spool_that_takes_no_writes_asks_for_the_same_upload` and `a_key_names_one_upload_until_that_is_abandoned_and_none_once_it_is_deleted`.
