# S370. The chunk cache began files in the last 5% of the disk

**How it showed.** With 3% of a node's disk free, each fetched chunk made an empty file, which was deleted at once.

**Cause.** The cache made its folder and its draft first, and asked for room only to write to that.

**Fix.** It asks first.

**Test.** `store/src/cache.rs` `nothing_is_begun_in_the_reserve`.

**Cost.** None.
