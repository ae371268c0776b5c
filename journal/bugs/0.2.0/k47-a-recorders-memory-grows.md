# K47. A recorder's memory grows under retention (explained, and not changed)

**Found by** a benchmark.

**How it showed.** It grew by 1.3 to 1.6 times, for no known reason.

**Cause.** An echo service ran for six minutes with a checkpoint each second and 16 s kept, on an overloaded machine. Its resident memory reached 45 MB, and was level for the last two.
By glibc's own count, 6.5 MB of the heap were in use and 47.5 MB were free. The first had begun at 3.9 MB, and gained 0.14 MB in the last 80 s. So nearly all of the growth is freed memory that the allocator keeps.
That is one run, and too short to rule out a slow leak.

**Fix.** None. A recorder has no limit on its memory that this could pass.
