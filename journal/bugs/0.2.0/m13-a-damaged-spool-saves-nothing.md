# M13 (K3). One flipped bit keeps a whole spool from the cluster, and a spool without its manifest is deleted

**Found by** reading, and shown by the tester of the leads.

**How it showed.** `contrail upload SPOOL` saved nothing of 33 chunks for one bad one. With the manifest gone, it deleted all 33.

**Cause.** A spool had only its newest manifest, and nothing could make a shorter one. "No manifest" was taken for "nothing was saved".

**Fix.** A spool is empty only if it has the file `nothing-to-send`, which is there before the first save and during the removal. Each manifest is written twice. Once a run has ended, a bad chunk of checkpoints or of outputs is made again by a replay.
Before any other, `Recording::sound_part` cuts the run: it writes a tail, replays to the cut for the state hash, and hashes the outputs. That length is sent, and the rest stays, so a chunk that is restored later still completes the run.

A log of the lengths' prefixes in the spool would have been less code. But it does nothing for the spools of 0.2.0, nor for a pipe, whose earlier tails are gone. It is kept only for a run whose start has expired. No replay can cut that, since a length's SHA-256 covers outputs that are gone.

**Cost.** A spool writes and syncs each manifest twice. A spool of 0.2.0 that was killed before its first save now stays until somebody removes it.

**While the run goes on.** At first nothing was mended then, since a replay takes as much memory as the guest. But the remedy was a restart, which is also the worst that the replay can bring about. So the sender now mends at once, again every ten minutes, and as soon as the chunk is put back.
The sound part is marked as a part, or its acknowledgement would pass for that of the whole save, and the spool would be removed.

**P226.** A chunk also leaves once it has been read back sound from a length that was kept with damage. That length is not acknowledged, but it is in the catalog and on three machines, as the node checks before it answers `damaged_run`.
To keep such chunks would fill the disk behind an old damaged one, against P80's "nothing later is lost". So the rule stays.

**Not mended.** A spool of 0.2.0 whose run's start has expired is not cut, only kept.

**Test.** The spool's `damage.rs`, and `the_part_before_any_lost_chunk_replays_and_the_whole_run_continues_it`.
