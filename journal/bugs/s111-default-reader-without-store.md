# S111. A default reader got back in if etcd was rolled back while the store was away

**How it showed.** A recording was open to `default_readers`, and its owner then named its readers for the first time. etcd was rolled back to before that. If the store took over half a second
to answer, a default reader was let in. Named readers had the opposite trouble: every outage of the store refused them, though etcd had lost nothing.

**Cause.** Only the store knew of the change, and a node could not tell a rolled-back etcd from a sound one.

**Fix.** `witnessing.rs`. Each node watches the catalog's folders, and compares their labels with the store's once the watch has begun. A rollback ends the watch, and a key that is put back by hand shows in it.
If the store is slow, the node writes a mark to etcd. It goes by etcd only if the same watch brings that mark back, with no label lost. The rule is now the same for all readers.

**Tests.** `access.rs` `so_does_a_default_reader` and `a_reader_needs_no_store_while_etcd_has_lost_nothing`; the catalog's `witnessing.rs`.

**Cost.** Every node is sent every change of a folder, and reads the catalog and lists the labels whenever its watch begins. A node whose watch begins while the store is away answers all readers `unavailable`
until the store is back; owners and administrators are served. While the store is slow, each node has up to one write to etcd under way.

**Other ways.** Default readers were made to wait for the store, as named ones did ([L10](l10-rollback-overwrites.md)). Then an outage of the store refused nearly everybody's queries, also those that need nothing of it,
and `the_api_keeps_its_rules` and `revoking_a_token_ends_its_queries_and_no_others` failed.
