# K47. The lists of a node's disk caches are in no pool of memory

**Mended.** It broke P26. It was found by reading.

**Cause.** The chunk cache was bounded by its bytes on the disk. A live run's chunks can take 4 KiB each, so the default 4 GiB could list a million files, in about 400 MB.
The cache of graphs had the same fault: about 250 bytes for each page of 64 KiB, however large `graph_cache` was.

**Fix.** A quarter of the chunks' memory now pays for their list, which holds no more files than fit there, also when it is read at a start. The list of pages gets a quarter of the engine's own part of the memory.

**Cost.** A node of 4 GiB keeps 36 MiB of chunks in memory where it kept 48, at most 24,000 on its disk, and 8 GiB of graphs. From about 8 GiB on, the default `graph_cache` fits.

**Tests.** `the_list_of_many_small_files_stays_within_the_memory_also_after_a_restart` and `the_list_of_pages_stays_within_its_memory_however_large_the_cache_may_be`. The 512 bytes for each file are reckoned from the library's structures, and were not measured.

**Not changed.** Each follower holds its run's list of checkpoints and its tip in the node's front, and nothing bounds their number but `recordings_per_cluster`. Their executors are in the engine's pool.
Freed blocks that the allocator keeps are [as they were](../s322-freed-text-passes-memory.md).
