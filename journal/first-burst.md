# A first burst

**Problem.** The [rule for overload](isolation.md) shortens the queue once a node refuses more than it takes on. A burst on an idle
cluster filled all seven places before the first refusal. `simulate all-at-once` also showed a second fault: queries that come together
reach each node in a different order, and each waits for the node that serves it last. So most ended with the last.

The queue cannot simply be short, since the design's own burst, on three recordings under two policies, needs six places.

**Changes.** A node takes on at most three *recordings* for each replay that ends, so the queue can still grow to six, but not at once.
And series that come within 0.2 s of each other go by their names. One that had already taken the cores is suspended.

Waits in seconds as median / 90%, on 32 simulated cores with 1.9 s for a lone query (`--tenths 2`, 8 or 16 seeds):

| | full load | three times that | 40 at once |
|---|---|---|---|
| before | 5.0 / 9.9 | 3.8 / 10.4 | 11.0 / 14.3 |
| the same order everywhere | 5.3 / 10.0 | 3.7 / 10.4 | 7.3 / 11.8 |
| three recordings, and one more at a pinch | 5.0 / 10.2 | 3.7 / 8.7 | 5.8 / 8.9 |
| both | 5.0 / 10.1 | 3.6 / 10.1 | 3.9 / 7.0 |
| **both, and no fourth for the winner of a race** | 5.2 / 10.4 | 3.6 / 9.3 | **3.9 / 5.8** |

`contrail-checker overload` on four one-core nodes, three runs of each side by side, on a machine at a load of 90 to 300:

| | full load | three times that | bursts | accepted, of 80 in bursts |
|---|---|---|---|---|
| before | 0.70 / 1.59, 0.40 / 1.17, 0.70 / 1.39 | 0.95 / 1.45, 1.07 / 1.54, 0.76 / 1.73 | 1.15 / 1.35, 1.41 / 1.79, 1.31 / 1.73 | 12, 13, 14 |
| after | 0.62 / 1.21, 0.75 / 1.39, 0.99 / 1.91 | 0.67 / 1.22, 0.80 / 1.83, 0.74 / 1.55 | 0.48 / 0.72, 0.55 / 1.01, 0.68 / 1.09 | 6, 6, 6 |

The bursts broke the limit of 20% in every run before, and in none after. **The lasting overload broke it too:** in all three runs
before, and in one after, at the 90% mark. The first queries of an overload still meet a full queue, so that mark has little margin.
An earlier pair of runs had no rest before its bursts, which both passed. There the old code kept the limit, and a draft of the new broke it.

**The price** is refusals: 37 or 38 of 40 queries that come at once, each on a cold recording of its own, where it was 33 or 34. At
the full load 8% are refused in simulation, where it was 5%. The test of this first asked for three accepted from each burst, and
failed. The rule for overload leaves only two places once it has seen the refusals, so the test now asks for two.

**Wrong turns.** Serving strictly in order of arrival, without regard to cost, raised the slowest narrow query of `triple-burst` from
32 s to 41 (12 seeds), so cost still counts between series that did not come together: 31 s. The slowest `index` query there went from
382 s to 469, and the median from 186 to 220; the draws differ, and we do not know whether that is chance. A version that left a node
out of the team when it had had its three made a query run on the rest, so it refuses the query instead.

**Not changed.** The design's burst on 800 cores is six replays that need every core, and its last narrow query waits for all of them
in any order. Only cheaper replays shorten that.
