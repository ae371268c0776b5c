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

**Still open.** A further length of a live run does not hash the earlier ones' chunks: its recorder has no copy to mend them from. Refusing the length would mend nothing either, and would end the recorder
and lose all that follows. Such damage is never served, and a copy of an earlier length mends the later ones too: `a_run_grows_past_a_damaged_chunk_which_is_never_served_and_can_be_mended_later`.
`a_length_that_is_acknowledged_after_damage_to_an_earlier_chunk_reads_back` is expected to fail.
