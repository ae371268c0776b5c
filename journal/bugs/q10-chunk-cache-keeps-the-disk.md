# Q10. The chunk cache never gave the disk back

**Seen.** With 38 MiB of chunks on disks of 64, a query and a link that had fitted ran out of space.

**Cause.** The cache evicted only at its own budget, and the engine knew only of the cache of graphs.

**Fix.** Both are a `DiskCache`, whose bytes the engine counts as room. They give way each second and before each file is made: chunks keep at most half of what other files leave, the least recently used going first.
If a task fails on a full disk all the same, both are emptied before it is tried again.

**Tests.** `chunks_give_their_room_back_when_the_disk_runs_short`.

**Cost.** On a small disk, more chunks are fetched again.
