# Q700: a follower that is minutes behind stays behind

Mended in 0.4.0, by [giving the backlog to waves](../live-answers.md#a-long-backlog) that go before cold queries. It broke P100, and cost time but no answer. The test is `a_follower_that_is_minutes_behind_catches_up_beside_cold_queries`.

## How it was shown

It had been found by reading. In the simulation, a run that queries wait for begins three minutes ahead of its follower, and goes on growing.
Eight clients each keep a short cold query running. The table has the seconds until the lag is under a minute, for three seeds.

| cores that linking the service takes | nodes × cores | alone | beside the queries |
|---|---|---|---|
| 0.9 | 3 × 2 | 20, 40, 20 | 20, 32, 32 |
| 0.9 | 4 × 8 | 16, 12, 20 | 20, 12, 12 |
| 1.5 | 4 × 8 | 24, 24, 24 | 60, 24, 36 |
| 1.5 | 3 × 2 | 24, 68, 24 | 88, 96, 112 |
| 2.5 | 3 × 2 | 60, 128, 52 | 276, 112, 324 |
| 2 | 2 × 2 | 156, 84, 84 | 68, 56, 256 |
| 1.5 | 3 × 1 | 128, 196, 224 | 124, **never,** 196 |

In the one run that never did, the lag was still three minutes after 600 s. The test is that run. Queries over five and fifteen times as much were tried in the first four rows, and delayed no follower beyond 112 s.

**A wrong guess** was that any such load would hold a follower back. Its own job keeps its level and so its core, which is enough for a service that needs under one.

## The likely cause

By reading: a service that needs more depends on the jobs that prepare ahead. Those sink as their cost grows, as the follower's own job once did, and cold queries then overtake them.

Keeping their level too is one condition in `standing_in`. It was not tried. Sixteen stretches of each late follower would then go before nearly every query, and what that costs in an incident should be measured first.

The simulated queries each have a recording of their own, so none finds another's summaries. A simulated follower has one thread.
