# Z2. One bad sector on one member of etcd destroyed a query on all three

**Found by** the tester of the store.

**How it showed.** After a blackout the damaged member led, the others copied its database, and they deleted their sound ones. A rolling restart beside a damaged leader has the same cause.

**Cause.** The guard ranked members by their logs alone, and took a copy that had caught up for a sound one.

**Fix.** `etcd/damage.rs` counts the damage in a database: pages, revisions, keys, values, lost checksums and leases.

- After a full stop, the most damaged stores are passed over, if the rest are a majority and reach all that any log knows to be committed. That second condition keeps an old disk from leading in a damaged one's place.
- Before a rejoin, the guard examines a snapshot of etcd's leader, and moves the lead to a sounder member.
- A store is deleted only once its copy is shown to be as sound. Otherwise it is kept as `store-*.kept`.
- A serving member examines itself every five to ten minutes, and rejoins if it finds new damage.

The first version took every answer of 0.2.0 for damaged, since `checksum.rs` knew only the hash of 0.1.0. A campaign showed that, when sound members began to replace their stores, and so did the tester of the fix (H3).

We rejected calling a damaged store lost. Damage that all members already share would then have stopped the cluster, and `accept-loss` would have emptied it.

**Cost.** A rejoin reads the database twice more. The guards' reports have two more fields. If a blackout and damage both fall in an upgrade, old and new guards may name different leaders, and wait until all are upgraded.

**Test.** `a_bad_sector_spreads_neither_by_a_blackout_nor_by_a_rolling_restart`, `who_moves_and_how`, `an_answers_index_of_either_kind_is_told_from_a_damaged_one` and `a_store_is_replaced_once_for_each_damage`.
