# S155. A node's copy of the catalog, and parsed manifests, count nowhere

**How it showed.** Found by reading. Each node keeps the whole catalog for lists and new uploads. Only each user's part had a limit, so 300 users could make it take gigabytes.

**Fix.** `recordings_per_cluster` limits it, under the rule of every pool: no user gets more than stays free. `MemoryPlan` sets 4 KiB aside for each. That is an estimate from the structures, and not a measured worst case.
A deleted claim stays in the copy until it has been cleaned away, and does not count meanwhile.

**Test.** `cluster/catalog/tests/catalog/quota.rs` `the_catalog_has_a_size_and_no_user_gets_more_of_it_than_stays_free`.

**Cost.** A cluster with over 16,000 recordings must raise the setting before its users can upload again. Nothing that it has is affected.

**Still open.** An upload pays for its manifest's bytes, but not for their parsed form, which is up to four times as large. Nor does a read of a saved manifest for the names of its chunks. The pool of bodies and
the one parser of large manifests bound that, at some hundred MiB on a node of 4 GiB: `the_plan_has_room_for_the_manifests_that_requests_parse` is expected to fail. Setting so much aside would leave that node's engine
a third of its memory. Taking it from the room for open recordings needs one reservation for each request, since saving a length parses a second manifest while it holds the first.
