# O140. A burst that fits each door waits there

**How it showed.** Of about 150 tiny and wide linked queries at once on three nodes, the tiny ones had their answers after 1.0 s at the median, where they take 0.07 s at the full load.
Most of that came before the acknowledgement. In a burst of cold queries the same added 0.15 to 0.4 s.

**Cause.** [The door](o1-refusing-costs-as-much-as-accepting.md) must take fifty queries at one node, and knows nothing of the other nodes. So three nodes take 156, which etcd needs about a second to save.
A wide read also keeps its place there while it waits for the workers' verdict.

**Still open.** `door_load_tests.rs` `a_burst_that_fits_each_door_but_not_the_cluster_is_not_kept_waiting` is expected to fail.

**Tried.** The burst that a door takes went from 64 to 52, which helps only where it overflows. A limit on the wait was not built, since a slow machine would then refuse the promised fifty.
A door whose queue grows would have to ask a few other nodes for theirs.
That was not built: it would refuse bursts of small queries that now end within two seconds.
The doors of the test share nothing, so such a fix must also connect them there.
