# L165. An old node destroyed a tail, and a lost tail stopped its run

**Seen.** The tails of [W160](w160-a-slow-pipe-changed-the-id.md) were not safe in a cluster that had a node of 0.1.0. When that node sealed the folder, as for a second upload, it removed their chunks.
When it wrote a length or its folder to etcd, as its cleaner does, it dropped the tail from the prefix: that length could never be made again, and no node would continue the run.
With only new nodes, a chunk of the newest tail that the store had lost stopped the run for good too. And the run's owner could forge a manifest that replaced an ended chunk behind a tail, after which the lengths that end with that chunk could not be made.

**Cause.** A tail lived only in places that an old node rewrites. And a comparison that could not be made counted as a difference, though only the sharing of summaries needs it.

**Fix.** Before it acknowledges a tail, a node copies its chunks and its prefix to `tails/`, which an old node only deletes with the folder. Readers fall back on those. If an old node acknowledged it,
the node that takes the next length does so, from the stored manifest: an old node cannot take that length itself. If chunks cannot be compared, the length is accepted and begins a new lineage.
A kept tail names the last length before it that has none, and the next manifest must continue that one too.
An upload's first reply says `takes_tails`, and a recorder that saves in silences refuses to start its guest without that.

**Tests.** `a_tail_outlasts_all_that_an_old_node_does_to_its_folder`, `so_does_one_that_an_old_node_acknowledged`, `a_run_goes_on_without_kin_after_the_store_has_lost_a_tail`, `no_manifest_replaces_a_chunk_that_a_length_before_the_tail_ends_with` and
`chunks_that_come_after_their_manifest_make_no_false_kin`. The first two imitate the old node. By hand, a real one shared a run with a new node and then sealed it: all 18 lengths answered exactly, also after the loss of etcd.
The recorder's refusal was tried only by hand.

**Cost.** A cluster stores each tail twice, and a length with one costs up to five more reads and six more writes. The next length is compared twice. A piped recorder that happens on an old node must be started again.

**Left.** An old node answers with an error for such a length, once a longer one is saved. If all nodes go back to 0.1.0 under a running recorder, it can save no more until one is upgraded.
The same befalls a live recorder on such a cluster after 32,768 checkpoints. Only the old node's code could mend these. Only a newer recorder makes such lengths, so [the upgrade's order](../../docs/operators/operating.md#upgrades) avoids them.
