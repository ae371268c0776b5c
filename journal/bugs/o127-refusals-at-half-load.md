# O127. Expensive linked queries were refused at half the full load

This came with the fix of [O2](o2-admission-counts-jobs.md), without which nothing bounds their wait.

**How it showed.** On the simulated clock, three nodes of two cores at half their full load refused 1.5 to 2% of narrow expensive reads, and about 7% of wide ones. The aim is 1%.

**Cause.** A window returns to its first size after five idle seconds, so that a burst waits little. Random arrivals then filled it by chance, and a read had its verdict before anybody could tell that from an overload.

**Fix.** The verdict waits until the read would have cores (`Gate::judge_read`). It is refused only if a few more have come by then, or refusals are frequent, or it is part of a burst on an idle cluster.
One machine without a cluster no longer admits its queries one at a time, or all would wait behind such a read.

**Test.** `welcome.rs` `at_half_the_full_load_at_most_one_expensive_linked_query_in_a_hundred_is_refused`. On thirty other seeds, 0.15% of narrow reads and 0.3% of wide ones were refused.
One machine now admits requests side by side, and looks at their key again afterwards: `local_tests.rs`.

**Cost.** An expensive linked query can wait 8 s for its ID, or for `busy`, where it waited 3. Up to eight reads of many parts are admitted, where six were.

**Attempts that failed.** Reads that came half a second, or two seconds, after the one before made the window grow while nobody was refused. That left 0.3% and 2.3% refused.
But the first seconds of an overload look just the same: accepted wide reads then waited 34 s where they had waited 20, and the promise is about those.
With the later verdict and at most six reads of many parts, 1.5% of wide ones were still refused.

**Not tried.** A node could pass a read of one part on to one that has room.
