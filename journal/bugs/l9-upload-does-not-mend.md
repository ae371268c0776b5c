# L9. Uploading again did not mend a damaged chunk

**How it showed.** A sound copy was uploaded and acknowledged, and the recording still could not be read.

**Cause.** An upload looked only at the names and sizes of the chunks that the store had. Reads stopped at the first copy.

**Fix.** `checking.rs` hashes the chunks of a folder that is resumed, repeated or uploaded again. Each request does ten seconds of that, and leaves its place in
etcd under a lease. A damaged chunk is left out of `received`, or replaced from the streamed copy; it is never removed.

Once damage is known, the chunks that a step did not reach are asked for too, so no list of bad ones is kept. Reads try every claim, on workers too.

A copy of a run that was cut short becomes a claim of its own, but also mends its user's run of the same name, whose earlier lengths have no other folder.

**Tests.** `mending.rs`.

**Cost.** Such an upload reads the whole recording back, and its manifest is answered `busy` until then. A client of 0.1.0 gives up at that, if the check takes
over twenty seconds. Workers hash each fetched chunk once more.

## A run that grows

A further length was acknowledged though an earlier chunk had been lost or overwritten since.

**Fix.** `rechecking.rs`. Each further length, and the last, lists the folder's chunks, and hashes those that were written since the previous check by the store's own clock. The object `checked` has that time and the chunks that failed.
The recorder has no copy to mend from, so the length is stored and entered first, and only then answered `damaged_run`. The recorder says so, prints no ID, and goes on. A copy of an earlier length mends the later ones too.

**Tests.** `mending.rs` `a_length_that_is_acknowledged_after_damage_to_an_earlier_chunk_reads_back`, `no_length_is_acknowledged_until_a_chunk_that_was_sound_before_is_mended` and `a_run_reads_no_old_chunk_again_and_a_long_check_takes_many_steps`;
`always_on.rs` `a_recorder_is_told_of_a_damaged_chunk_and_loses_nothing_that_follows`. `a_run_grows_past_a_damaged_chunk_which_is_never_served_and_can_be_mended_later` asked for the acknowledgement itself, and now asks that the length is kept.

**Cost.** Each chunk is read back once, or twice if it was written in the second of a check. Each length takes four more small requests, and one for each thousand chunks: 25 at the end of a run of 100 GB. On an overloaded machine, 30 lengths in a row took 27 s where they took 23.
A page of that list took about 50 ms on the same machine. By that, a server that stores 100 GB in six hours waits 5 s more for each length after a day, and 50 s after ten.
A run that an older node began is read back whole, once. A recorder of 0.1.0 repeats the refused length, and so saves no later one until the chunk is mended; a real one then went on.
The check could hold a length back for too long at first: [Q226](q226-length-waits-for-later-chunks.md).

**An old recorder.** No node can do better for it. It sends no later manifest until this one succeeds, and prints any success as saved. Its later chunks arrive, but only a manifest says what they are.
So the choice is between a false acknowledgement and none. [The upgrade's steps](../../docs/operators/operating.md#upgrades) say what to do.

**Limit.** Bytes that rot with no write, after they were read back, are left to the store's own checksums. Only reading the whole run for every length would show them.

**Other ways.** To refuse the length without keeping it would lose all that follows. To remember each chunk's ETag would need no clock, but a list as long as the manifest at each length.
