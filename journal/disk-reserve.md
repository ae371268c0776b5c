# Spilling without filling the disk

**Problem.** `summary_cache` bounds only what no query is using. One `index` query spilled 44 GB, and a full disk stops Ceph's monitors.

**Choice.** A reserve of 5% of the file system, and not a second budget: several nodes and daemons may share a disk, and only the file
system knows the sum. When a summary fits nowhere, it stays in memory, up to 30% over the share, and the worker makes room at its next tick.
Unused summaries go first. Then the longest query of the largest series loses its epochs on that node, and after three such losses it fails.
That is now the last resort, since a query that does not fit is replayed [in waves](waves.md).

Simply failing the write would have been less code. But the summary that is being spilled is the one least recently used, so it may well be a
small query's. Cached chunks obey the same reserve. Answers never touch the local disk.

**Files.** Spills go to files without a name, which the kernel frees after any crash. One for each summary would use up the descriptors, so they
are appended to a few large ones, and a dropped summary leaves a hole.

**Measured.** A backward `index` query on routing at 1e10, with 3 GiB of memory and a 1.5 GB file system, ended with its error after 5 s.
The file system reached 94%, and was empty afterwards.

**A wrong guess.** I expected a query of eight times the room always to fail. In a test it finished: a summary that is dropped is sealed again
when its turn comes. So the rule of blame is tested in the simulation, where the timing is fixed.
