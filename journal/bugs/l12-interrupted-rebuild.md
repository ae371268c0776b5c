# L12. An interrupted rebuild never entered a run's lengths

**How it showed.** All earlier lengths of a run that had ended stayed unknown, after any number of further rebuilds.

**Cause.** The rebuild saved the last length first, and skipped saved folders that etcd did not know to have grown.

**Fix.** Every round compares the lengths that the store has of each claim with etcd's, so catalogs that were hit are mended too. A conflict is tried again and
then reported, and one unreadable length keeps no other out.

**Tests.** `rollback.rs` `lengths_that_one_rebuild_did_not_enter_are_entered_by_the_next`.

**Cost.** One listing of the store for each claim in each round, eight at a time.
