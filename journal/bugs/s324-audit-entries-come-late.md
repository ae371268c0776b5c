# S324. An audit entry could take more than five seconds to reach the bucket

**How it showed.** Found by reading. A node paused for five seconds between two writes, so an entry that just missed one waited that long, and for both writes too.

**Fix.** The pause is four seconds. A store that takes over half a second for a write, or is away, still delays entries; they wait on the node's disk.

**Test.** `cluster/node/src/audit/mod.rs` `an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds`, which failed before.

**Cost.** A quarter more objects, and as many more entries for a request that is repeated without pause.
