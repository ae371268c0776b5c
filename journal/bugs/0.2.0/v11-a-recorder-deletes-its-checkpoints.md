# V11. A recorder deletes chunks of its own run

**Found by** the tester of the recorder.

**How it showed.** With default settings and no fault, a piped recorder printed an ID and exited with 0, and the run did not replay. Through a spool, the cluster refused every later length. A live recorder did the same after 32,768 checkpoints.

**Cause.** A save that ends at a checkpoint leaves that checkpoint out. Its chunks had the number of that save, and `Ledger::take_replaced` took every chunk that its own save did not name for a copy that had been replaced.

**Fix.** Three parts.

1. Only a chunk with the stamp of a copy can be replaced. The proof is then in the chunk's own bytes, and every later save has those bytes. Giving the checkpoint's chunks a later number would also have cured the script, but kept the rule that "nobody names it" means "nobody needs it".
2. A folder's store looks for every chunk of a length before it acknowledges that. If one is gone, the length is kept with damage: no ID, status 1, and the recording goes on.
3. What 0.2.0 has damaged is mended. `Recording::remake_chunk` restores the checkpoint before the chunk, replays, encodes the checkpoints again, and tries the possible stamps until the hash fits. So the ID stays.
   `contrail replay FOLDER` and `contrail upload FOLDER` do that in the sandbox, since the folder may be a stranger's. A sender does it in its own process, for its own user's spools only, and reads earlier chunks from the cluster.

The other places that remove something were read against the same rule. `Ledger::deliver` and `Spool::remove` broke it (V4, M13). A folder's `interim` goes only once a longer manifest is on the disk.

**Cost.** With `--out`, one `stat` for each chunk of each length, off the guest's thread. Mending relies on zstd giving the bytes that it gave in 0.2.0; if a later version does not, the hash shows that, and nothing is written.

**Test.** `a_save_at_a_checkpoints_own_instruction_removes_none_of_its_chunks`, `a_folder_that_has_lost_a_chunk_gives_no_id_and_keeps_all_that_follows`, and the two seeded tests of the spool's `random_runs.rs`. All four failed on b8f591c0, the last two at their third and eighth seeds. For the mending: `a_replay_puts_back_the_checkpoints_that_a_folder_has_lost`, `a_spool_that_lacks_its_checkpoints_is_sent_whole`, `a_replay_gives_back_every_chunk_of_checkpoints_and_of_outputs`.
