# S116. The watch on the catalog vouched for an etcd that had lost a removal

**How it showed.** etcd was rolled back, a node compared it with the store, and later the store was slow. The node then let a former reader in, by the rule of [S111](s111-default-reader-without-store.md), in two cases:

1. The reader's removal had reached etcd before the rollback, and reached the store only after the comparison. It was acknowledged all the same.
2. The claim had been deleted before the rollback, and its folder was not yet empty.

**Cause.** Nothing looked at etcd again once the store had a label. And the comparison went by labels alone, which a deleted claim keeps for a while.

**Fix.** Before it acknowledges, `secure` reads the folder again, and gives etcd the label if that has lost it. The comparison also looks for tombstones.

**Tests.** The catalog's `witnessing.rs`: `a_removal_that_reaches_the_store_only_after_a_rollback_keeps_the_reader_out` and `so_does_a_deletion_that_is_rolled_back_before_its_folder_is_empty`.

**Cost.** One more read of etcd for each acknowledgement. A node lists the tombstones, as a round of cleaning does, whenever its watch begins.
