# Q9. Each lost worker erased most of a link

**How it showed.** A link of 10 s had not ended after 78 s and 27 losses.

**Cause.** A lost epoch was cut anew among the idle cores, so its summaries differed, and `erase_dependents` dropped the backward stages of all earlier epochs and every forward stage.

**Fix, in part.** Once a scan has crossed an epoch, a loss has it replayed whole, between the same cuts, and it is not split (`Dataflow::epochs_to_repeat`). If that gives the same
bytes, only the lost files are made again.

**Tests.** `losses.rs` `a_link_ends_though_one_worker_after_another_is_lost`, with two losses in the time that the link takes alone.

**Cost.** Idle cores no longer share such an epoch, so it takes as long as it first did.

**Still open.** The buckets need a file from every epoch at once, so a link still needs a gap between losses that is as long as one repair. With four losses in its time, 10 of 12 simulated
links do not end in eight times that: `it_does_so_even_if_they_are_lost_faster_than_their_work_is_made_again` is expected to fail. And a replay that seals elsewhere, since it has other memory
or its lease on the floor ends, still erases as much as before. The pruned epochs and the bundles for the buckets would have to be kept in the store.

**Other ways.** Moving the link to ever fewer workers was rejected: where all machines fail alike, it is then lost as often in its longer time.
