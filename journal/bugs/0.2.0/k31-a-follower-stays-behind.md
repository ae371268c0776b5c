# K31. A follower that is minutes behind stays behind beside cold queries

**Mended in 0.4.0,** after five attempts, by [waves that count as having come first](../../live-answers.md#a-long-backlog). It broke P100, and cost time but no answer. It was a known issue: [Q700](../q700-a-follower-stays-behind.md) tells how it was shown.

The simulation of that entry was run with seeds 0 to 7 and eight cold clients. The table has the seconds until the lag is under a minute, with "never" for over 600.

| the jobs of a follower that queries wait for | 3 × 1 cores: never, of 8 | 3 × 2 cores, a service 1.6 times as busy: median |
|---|---|---|
| as they are, with no queries | 0 | 56 |
| as they are | 5 | 186 |
| those that prepare ahead do not sink | 5 | 114 |
| that, and the follower's own job has the first level | 6 | 154 |
| all have the first level | 5 | 118 |
| they do not sink, and count as having come before all queries | 2 | 140 |
| that, with the first level | 3 | 148 |

**So the earlier guess was wrong:** sinking is not the main cause, nor does any order of jobs cure it. None of these was kept. Each takes cores from accepted queries, and what that costs them was not measured.

The next guess, by reading: once stretches are spread, the follower waits for the next in order and logs nothing itself, and a small cluster has only two under way. Even with no queries it takes 124 to 364 s on three cores.

**Test.** `a_follower_that_is_minutes_behind_catches_up_beside_cold_queries`.
