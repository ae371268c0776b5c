# Q5. Lower classes had turns on a core, but no memory

**How it showed.** Beside steady cold queries, a query under `index` and a link replayed nothing in minutes.

**Cause.** A class went first for a tick, but memory still went by the plain order. A core has room for two replays, so a third got none, or was killed before it sealed. Levels had no turns at all.

**Fix.** The floor (`worker/floor.rs`, and [the essay](../../docs/internals/scheduling.md)). One job at a time has a lease on two fifths of the memory, which nothing preempts, until its tasks have ended or sealed.

Three faults turned up on the way. A file that its own planner had evicted counted toward "a disk keeps losing files". A link could pass the room that it was offered by half, or keep
a next summary that was larger than all of it. And a stream of `batch` queries could keep a wide `bulk` one of their series from ever beginning. All three are mended; the last has no test.

**Tests.** `shares.rs` `an_index_query_and_a_link_end_beside_steady_narrow_and_wide_queries` and `a_task_that_needs_all_the_memory_gets_it_beside_steady_narrow_queries`.

**Cost.** On the simulated clock a narrow query is about a tenth slower beside a `bulk` one. Leases cut more epochs. A task that needs most of the pool holds up better jobs for up to half of the time.

**Other ways.** A floor of a tenth of the cores made a narrow query 22% slower: it always took the same cores, and a job ends with its last task. It is now a part of the time.
Dropping a task from the lease as soon as it waited for its reader let better jobs kill it before any text was taken.

**Long leases.** The floor has one lease at a time, and a slow restore makes each long: 10 s of running are 140 s at 7%. On a busy machine a link had its first turn only after 95 s to over 120 s.
Now a job that has waited 45 s is next, and the floor has 55% of the cores up to the end of its lease. In `a_short_link_ends_within_two_minutes_beside_a_long_index_query` the link takes 73 s.
Better queries are up to twice as slow for those seconds. Letting a job that has never had a lease go first would not have been enough: the lease under way and the link's own are over 120 s at 7%.
