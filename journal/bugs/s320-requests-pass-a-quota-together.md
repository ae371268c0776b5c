# S320. Requests that raced passed a user's quota together

**How it showed.** Found by looking for more of [S152](s152-over-the-audit-budget.md)'s kind. Of 100 uploads that began at once, all got a place in a catalog that has eight. Labels that grew at once did the same, and one can count as 26 recordings.
So one user with some hundred claims could fill `recordings_per_cluster`, and stop everybody's uploads. And two lengths that were saved at once skipped the count of their user's lengths, which could be repeated without end.

**Cause.** The checks read the catalog, and the writes did not depend on that read. A run counted its user's lengths only when its own were a multiple of 50.

**Fix.** A key for each user counts the additions. A write holds only if those since its check leave room for it, though each were of the greatest weight. A run's folder says how many lengths it may have before they are counted again.

**Tests.** In `cluster/catalog/tests/catalog/quota.rs`: `uploads_that_begin_together_pass_no_limit_together`, `nor_do_labels_that_grow_together` and `lengths_that_are_saved_together_skip_no_count_of_their_users_lengths`. All failed before.

**Cost.** One more read of etcd for each new upload, and one more write for every 50 lengths. Within 40 recordings of a limit a user's additions succeed one at a time, so of many at once some are `unavailable`, and must be repeated.
With eight tries, that befell 5 of 50 uploads at half of a quota of 100. An upload now has 64 (`uploads_that_fit_a_small_quota_together_all_begin`).
etcd has a new key and a new field, which 0.1.0 ignores. Its nodes count no additions.

**Other ways.** To demand that the user has added nothing would make all of a user's uploads conflict, and each repeat reads the whole catalog. To write first and undo afterwards fails if the client drops its request in between.
