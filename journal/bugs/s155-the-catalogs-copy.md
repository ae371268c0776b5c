# S155. A node's copy of the catalog, and parsed manifests, count nowhere

**How it showed.** Found by reading. Each node keeps the whole catalog for lists and new uploads. Only each user's part had a limit, so 300 users could make it take gigabytes.

**Fix.** `recordings_per_cluster` limits it, under the rule of every pool: no user gets more than stays free. `MemoryPlan` sets 4 KiB aside for each. That is an estimate from the structures, and not a measured worst case.
A deleted claim stays in the copy until it has been cleaned away, and does not count meanwhile.

**Test.** `cluster/catalog/tests/catalog/quota.rs` `the_catalog_has_a_size_and_no_user_gets_more_of_it_than_stays_free`.

**Cost.** A cluster with over 16,000 recordings must raise the setting before its users can upload again. Nothing that it has is affected.

As in every pool, enough users can fill this one: five who take all that they may keep an account with 1,000 recordings from uploading, until an administrator deletes theirs or raises the setting.

**Still open.** An upload pays for its manifest's bytes, but not for their parsed form. Nor does a read of a saved manifest, for the names of its chunks or for an earlier length. A block of the index has 168 bytes in memory
and about 60 in a manifest, is copied once as it is parsed, and saving a length makes and parses the length before it too. Two uploads of 31 MiB at once took a front from 0.04 to 0.84 GiB. The pool of bodies, the two loads of
names and the lines of [S157](s157-restores-read-without-limit.md) bound how many there are. `the_plan_has_room_for_the_manifests_that_requests_parse` is expected to fail.

**Ways that do not work.** One such request needs about 400 MiB, and a node of 4 GiB has under 200 MiB before its engine is at its least. So neither a pool of its own nor the room for open recordings can hold even one.
A lower limit on manifests would refuse what the format allows, and leave those that are saved already. What remains is to check and cut a manifest in its stored form, without building its lists.
