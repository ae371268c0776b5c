# L23. The guard deletes stores that it did not make

**How it showed.** It was found by going through all that the launcher deletes. A member that rejoined deleted everything in its data folder whose name began with `store-`,
such as an operator's backup. A new cluster on the hosts of an old one took the old one's stores for its own, and then deleted them or led with them.

**The cause.** Only the name's beginning said that a folder was ours.

**The fix.** Only names of the guard's own pattern count. Each store's note names its cluster, and a guard that finds another cluster's note waits, and says so.

A store of 0.1.0 is known by what it holds: etcd's own ID of the cluster in its log, or the ID in a monitor's first map.

**What went wrong.** At first a store of 0.1.0 was taken for ours, and a guard that had found another's store tried again without a pause, deaf to `down`.

**The tests.** `a_member_deletes_only_the_stores_that_it_made` and `a_store_of_version_0_1_0_is_known_by_what_it_holds` (`rejoin.rs`, for both programs).

**The cost.** One more field in the note, which 0.1.0 ignores.
