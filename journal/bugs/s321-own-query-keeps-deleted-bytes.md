# S321. A user could keep a deleted run in the store, and upload as one who has nothing

**How it showed.** Found by reading. A deletion is refused under its sender's own query. But a query can still begin on an earlier length until the deletion has removed that length, and the run is then [kept](s16-deletion-blocked.md) for it.
A deleted run counted for nobody. So one user could take three quarters of the store, delete that, and take another tenth, at which all uploads stop.

**Fix.** A deleted run counts for its owner while a query of the owner's keeps it.

**Test.** `cluster/catalog/tests/catalog/space.rs` `a_deleted_run_counts_for_its_owner_while_a_query_of_their_own_keeps_it`, which failed before.

**Cost.** One or two more reads of etcd whenever a user's bytes are counted, which happens only in a store that is three quarters full.

**Other ways.** To count it whoever's query keeps it would let any reader stop the owner's uploads. A friend's query gains nothing: two users can take 85% of the store with no trick.
