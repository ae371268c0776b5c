# S111. A default reader got back in if etcd was rolled back while the store was away

**How it showed.** A recording was open to `default_readers`, and its owner then named its readers for the first time. etcd was rolled back to before that. If the store took over half a second
to answer, a default reader was let in. Named readers had the opposite trouble: every outage of the store refused them, though etcd had lost nothing.

**Cause.** Only the store knew of the change, and a node could not tell a rolled-back etcd from a sound one.

**Fix.** `witnessing.rs`. The first three nodes watch the catalog's folders at every member of etcd, and compare their labels with the store's once a watch has begun. A rollback ends the watch, and a key that is put back by hand shows in it.
If the store is slow, any node writes a mark to etcd. It goes by etcd only if one of them signs that, having seen it with no label lost.
Each watch has a connection of its own, so an election, a stall or the loss of one member does not silence them. The rule is now the same for all readers. It had two gaps at first: [S116](s116-losses-that-the-watch-missed.md).

**Tests.** `access.rs` `so_does_a_default_reader` and `a_reader_needs_no_store_while_etcd_has_lost_nothing`; the catalog's `witnessing.rs`.

**Cost.** Three nodes are sent every change of a folder by each member, and read the catalog and list the labels whenever a watch begins. If all watches began while the store was away, all readers are answered `unavailable`
until the store is back; owners and administrators are served. While the store is slow, each node has up to one mark under way, which takes about ten writes to etcd.

**Other ways.** Default readers were made to wait for the store, as named ones did ([L10](l10-rollback-overwrites.md)). Then an outage of the store refused nearly everybody's queries, also those that need nothing of it,
and `the_api_keeps_its_rules` and `revoking_a_token_ends_its_queries_and_no_others` failed.

Then every node kept the watch (`31107af`). But etcd's watchers grew with the nodes, which `a_node_costs_no_more_among_sixty_four_than_among_eight` forbids.
