# O127. Expensive linked queries are refused at half the full load (open)

This came with the fix of [O2](o2-admission-counts-jobs.md), without which nothing bounds their wait.

**How it shows.** On the simulated clock, three nodes of two cores at half their full load refuse 1.5 to 2% of narrow expensive reads, and about 7% of wide ones. The aim is 1%.

**Cause.** A window returns to its first size after five idle seconds, so that a burst waits little. Random arrivals then fill it by chance.

**Test.** `welcome.rs` `at_half_the_full_load_at_most_one_expensive_linked_query_in_a_hundred_is_refused` is expected to fail.

**Attempts that failed.** Reads that came half a second, or two seconds, after the one before made the window grow while nobody was refused. That left 0.3% and 2.3% refused.
But the first seconds of an overload look just the same: accepted wide reads then waited 34 s where they had waited 20, and the promise is about those.

**Not tried.** A node could pass a read of one part on to one that has room.
