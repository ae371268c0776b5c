# O3. Later queries took an accepted one's cores

**How it showed.** A wide query of 3 s waited 27 s, until the later narrow ones stopped.

**Cause.** A better class took all cores, whatever had been accepted before it.

**Fix.** An `interactive` or `batch` query gives way wholly to one later query. If more follow before it has made up for that, the floor has 55% of the cores, and that query most leases on it (`Worker::note_overtaking`).
The later ones then fill their window, and the rest are `busy`.

**Tests.** `shares.rs` `later_narrow_queries_leave_an_accepted_query_half_of_the_cores`.

**Cost.** A stream of narrow queries is up to twice as slow beside a wide one. In the simulated burst of 50 queries, the slowest narrow one of four seeds went from about 32 s to 41 s, where its test allows 42.

**What is left.** A `bulk` query and a link have only the ordinary floor, since such work is promised to give way to narrow queries.

**Still open.** Half of the cores is less than the promise, which allows a fifth more time: `later_narrow_queries_slow_an_accepted_query_by_at_most_a_fifth` is expected to fail.
On real processes the wide query took 2.6 to 2.9 times as long, where it took 8.6 ([the timings](costs.md)).
