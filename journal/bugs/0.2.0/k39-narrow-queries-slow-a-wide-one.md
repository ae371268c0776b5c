# K39. Later narrow queries slow an accepted wide one

**Mended under a flood, and open at the full load.** [The measure of overload found it](../o3-later-queries-take-the-cores.md). It breaks P6.

**Cause.** A query counted as late only for the delay that it had already had. So the first of a flood were all admitted before that showed.

**Fix.** The overtakers that have been accepted, and the new one, count before they have run. In a burst that would overtake a late query, the short queue's last place is kept from users who keep asking, as the long queue's is.

Simulated, on eight seeds, for a query that takes 10.3 to 10.8 s alone:

| clients who keep asking | counting only the accepted overtakers | now |
|---|---|---|
| 8 | 12.4 to 12.9 s | 11.9 to 12.2 s |
| 4 | 12.5 to 12.8 s | 11.9 to 12.3 s |
| 3, beside a wide query | 76 to 83 s | the same |

**Cost.** One query fewer is accepted from such a burst.

**Open.** Up to three such clients fill the cores and never the queue, so nobody is refused, and a wide query lets them pass for a minute.
To cure that, narrow queries would have to be refused from a sixth of the full load on, whenever a wide one runs. That was not built, since it would refuse a person's quick question for somebody's large one.
A flood from users who each ask only once was not measured, and nor were real processes.

**Tests.** `later_narrow_queries_slow_an_accepted_query_by_at_most_a_fifth`, which was expected to fail, and `a_flood_of_narrow_queries_slows_an_accepted_query_by_a_fifth_on_no_seed`.
`narrow_queries_that_fill_the_cores_and_no_queue_slow_an_accepted_query_by_at_most_a_fifth` is expected to fail.
