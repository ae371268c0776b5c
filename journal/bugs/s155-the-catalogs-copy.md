# S155. A node's copy of the catalog, and parsed manifests, counted nowhere

## The catalog

**How it showed.** Found by reading. Each node keeps the whole catalog for lists and new uploads. Only each user's part had a limit, so 300 users could make it take gigabytes.

**Fix.** `recordings_per_cluster` limits it, under the rule of every pool: no user gets more than stays free. `MemoryPlan` sets 4 KiB aside for each. That is an estimate from the structures, and not a measured worst case.
A deleted claim stays in the copy until it has been cleaned away, and does not count meanwhile.

**Test.** `cluster/catalog/tests/catalog/quota.rs` `the_catalog_has_a_size_and_no_user_gets_more_of_it_than_stays_free`.

**Cost.** A cluster with over 16,000 recordings must raise the setting before its users can upload again. Nothing that it has is affected.

As in every pool, enough users can fill this one: five who take all that they may keep an account with 1,000 recordings from uploading, until an administrator deletes theirs or raises the setting.

## Manifests

**How it showed.** Two uploads of forged manifests of 31 MiB took a front from 0.04 to 0.84 GiB. In the tests below, saving one took 216 MiB beside its own bytes, and four reads of an earlier length took 530.

**Cause.** An upload paid for its manifest's bytes, but not for their parsed form. A block of the index has 168 bytes in memory and about 60 in a manifest. It was copied as it was parsed, and saving a length made and
parsed the length before it too. Nobody paid for reading a saved manifest. Each tiny manifest that claimed to continue a large one had that read whole.

**Fix.** A `Manifest` is its stored bytes and where their lists begin (`engine/recording/src/stored_list.rs`). It is checked, cut and hashed one entry at a time, and a set of its chunks is a list of offsets. So saving one
takes half its size again, which the request pays from the pool of bodies. Only an open recording decodes the lists, once it knows that they fit. Every read of a stored manifest asks for its size and takes a turn
(`cluster/catalog/src/turns.rs`), and `MemoryPlan` has room for all turns. The names of a task's chunks are found within the task's reservation, before its executor uses that.

**Tests.** The three of `cluster/catalog/tests/catalog/large_manifests.rs`, which all failed before. Two count what the allocator hands out. They replace a test of the plan's sums, which no fix could have made pass.
The two uploads now take a real front to 0.11 GiB, and sixteen reads of their manifests at once to 0.30.

**Cost.** The turns have 102 MiB. A quarter of the cache of chunks in memory goes to that, and the engine of a 4 GiB node has 86 MiB less. A read of a manifest takes one more request to the store.
Manifests of over 2 MiB are read one at a time, in order of arrival, so a user who has one can delay others who do. An open recording weighs its stored manifest too. No format has changed.

**Ways that do not work.** No pool of a 4 GiB node could hold what one request took. Limits on counts gain only a half: an honest run with 100,000 lengths has 200,000 blocks, where a forger can have 550,000.
A lower limit on manifests would refuse what the format allows, and leave those that are saved already.
