# W160. A slow pipe changed a run's ID

**Seen.** The same guest, traffic and options gave another ID if the pipe had kept the guest waiting for a span, which breaks promise P47. The first fix of [L60](l60-a-silent-pipe-saved-nothing.md) had brought this in.

**Cause.** A save in a silence took a checkpoint and ended every chunk, and all later manifests had to keep both.

**Fix.** Such a save now leaves no trace. It takes no checkpoint, and stores a copy of each chunk that is still being filled. These copies are the length's *tail*. A later manifest has longer chunks in their places,
so a length's `Prefix` keeps its tail, and the catalog can still make it again. Lengths share summaries, so before a node accepts the next manifest it reads the chunks that were replaced,
and checks that the new ones begin with the same bytes and events, and add no event before the tail's end. A notice in the folder, `has-tails`, keeps the last manifest from sweeping the copies away.
They count as their owner's.

After 32,768 checkpoints some are not saved. A wait at the very instruction of one still ended the chunks at first. Its tail now leaves that checkpoint out, for which the recorder copies up to 1 MiB at each unsaved checkpoint.

**Tests.** `no_wait_for_a_pipe_changes_the_id`, whose earlier form asserted that the ID changed, and `a_slow_pipe_gives_the_id_of_a_file_and_each_of_its_lengths_stays_exact`. For the tails:
`every_length_that_is_saved_in_a_silence_replays_and_is_continued_by_all_later_ones`, `a_length_that_changes_the_tail_of_the_last_does_not_continue_it`,
`a_wait_at_a_checkpoint_that_was_not_saved_does_not_change_the_id`, `so_does_every_length_that_was_saved_between_checkpoints` and `a_tail_is_continued_only_by_its_own_run_and_is_deleted_with_it`.

**Cost.** The manifest's format is the same. An older node knows no tails: see [L165](l165-an-old-node-destroyed-a-tail.md). Each save in a silence stores the events since the
last ended chunk once more, at most 8 MiB for each of five lists, and the copies stay until the run is deleted. In a folder they stay too, since a reader may have that length open. Such a length takes
about twice the room in etcd, and the next costs a node up to twenty reads. Every finished continuous run costs one more request when its owner's bytes are counted, and a listing if it has tails.

**Left.** Which lengths exist still depends on timing, as it always did.

**Other ways.** Not saving in a silence brings L60 back. Giving a length with a tail no kin needs no reads, but nearly every length of a quiet pipe would be replayed from the start.
