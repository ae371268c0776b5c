# V4. A recorder deletes the only sound copy of a chunk

**Found by** the tester of the recorder.

**How it showed.** The store lost a chunk between a fresh length and the next ordinary one. The cluster answered `damaged_run`, the recorder deleted that chunk from its spool, and at the end the spool too.

**Cause.** The sender took "kept with damage" for a delivery.

**Fix.** After `damaged_run` the sender reads back each chunk of the length that it still holds, sends the bad ones again, and repeats the manifest. Only chunks that read back sound leave the spool. At the end of a run none does, and the spool stays until its last length is acknowledged.

Two simpler rules were rejected. To keep everything until an acknowledgement fills the disk if the damaged chunk is an old one, and so loses all that follows (P80). To send everything again, and then believe it, fails on a store that spoils the second write too.

**Cost.** While a run is damaged, each new chunk is also read once. No change of the protocol.

**Test.** `a_chunk_that_the_store_loses_after_a_fresh_length_is_sent_again`, `a_spool_keeps_the_chunks_that_the_store_keeps_damaging`, `the_spool_of_a_damaged_run_does_not_grow_and_stays_until_the_run_is_acknowledged`.
