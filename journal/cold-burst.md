# The cold burst

## The problem

The first run of the burst with scouts left 29 of 50 queries unended after 240 s, with a narrow median of 114 s, where `363c7e0` had 10 to 27 s. Its disk was nearly full, and no trace was kept.

## What the traces showed

The same burst was run twice more on an empty disk: seed 80108, `routing`, `sqlite` and `mixer` at 1e11, four nodes on 32 quiet cores, and a fault every 30 s. These are single runs, and their answers were not checked.

| | narrow median | the slowest of the 29 narrow queries, in seconds |
|---|---|---|
| `23efd0bf`, stopped at 150 s | 1.8 s | 20, 26, 101, 137, 143, and two unended |
| with an early form of [the new shares](narrow-queries-in-a-burst.md), stopped at 90 s | 2 s | 18, 49, 55, 57, 65, and two unended |

So the median of 114 s did not come back, and scouts do not queue behind bulk work, which had been the first suspect. Nor were races on idle cores to blame: none began. The tail was five queries
that needed summaries, of two recordings, at about 450 core-seconds each. They were slow for these reasons:

- Wide queries took turns beside them. After two losses among four workers every bulk query counted as set back, and had the large share too. One narrow query's replays ran for 855 s to use 429 core-seconds.
- At that pace each fault took a quarter of the summaries nearly as fast as they were made.
- A query that was taken over went behind its rivals.

The scheduler's shares were changed for all three. The chooser had faults of its own, which [its entry](choosing-a-method.md#flows-that-elude-the-guesses) has.

**All 50 within five minutes is out of reach on that seed.** Nine narrow queries under `index` are dense, and their summaries do not fit the disk. Each streams its own blocks, at 1,100 to 1,400 core-seconds.
That is over 10,000, and 32 cores have 9,600 in five minutes. One replay would have to feed the sweeps of several queries, which is not built.

## Replaying in waves, which lost

Each core gets one epoch, so a pass begins only when all the replay is over, and a lost worker takes a quarter of it. `b46b6795` cut a dense flow's span into three waves, so that the pass crosses one while the next is made.

| | one wave | three |
|---|---|---|
| simulated burst, eight seeds, a dense flow: median; most | 40 s; 77 s | 19 s; 73 s |
| a lone report of `routing` at 1e11 on 32 quiet cores, in turn: seconds | 18.1, 20.3, 17.0 | 17.1, 22.1, 19.3 |
| the same: core-seconds | 494, 531, 447 | 486, 610, 546 |

The pass did end with the replay, and not a second after it. But the median CPU time rose by a tenth. Given to every narrow query, as in that simulated burst, waves also broke two tests: a follow-up after a loss once took twice as long,
and a long query lost some of its share. They were taken out again. A real burst was not timed with them, and might still gain.

## Other things that were looked at

- **The hop.** In the burst, a report's chain cost 31 core-seconds in 166 visits, since splits and losses had scattered its summaries. A profile of such a chain at 1.6e10 is flat: sweeping has 13%, and packing and unpacking the frontier about 5%.
  The gain would be in fewer and longer epochs, and no change was made.
- **Joining the summaries that a window waits for,** or that several long flows could share. Both were in the second run above, where a flow that scouts had answered in 20 s joined summaries and took 55. They were not timed by themselves, and were not kept.

## Checking the answers

The oracle takes too long at 1e11, and `query --cold` on the cluster could use the very method that was timed. So the benchmark now checks by summaries on one machine, and passes on one recording share those.
With `mix --answers-only` another version finds the digests beforehand, which also checks the queries that summaries answered.

## The result

[The benchmarks](earlier-documents/benchmarks-in-detail.md#the-cold-burst) have the three runs of each version, on a new seed. The median fell to a tenth, but the p99 still passes 75 s.
These are the narrow queries that the new version stopped, or that were over ten seconds slower in each run. A dash is a query that was stopped.

| came at | query | `363c7e0`, seconds | `451ae577` |
|---|---|---|---|
| 5 s | a report | -, -, - | -, -, - |
| 32 s | a report | -, -, - | -, -, - |
| 5 s | forward | -, -, - | 34, -, - |
| 42 s | forward | -, -, - | 22, -, - |
| 35 s | backward | -, -, - | 10, 61, - |
| 12 s | a report | 22, 21, 19 | 63, 53, 49 |
| 7 s | forward | 37, 32, 29 | 67, 58, 59 |
| 46 s | forward | 8, 6, 5 | 28, 19, 21 |
| 53 s | forward | 2, 1, 1 | 21, 12, 14 |

No traces were kept, so the causes are inferred. Each stopped report had used 400 to 680 core-seconds, and the nodes spent about 3,200 in all, in either version. So several series' summaries compete for full cores,
and the scouts of long flows go before them and leave nothing to share. In the old version, later queries found the summaries of earlier ones. The next thing to try is turning to summaries once the scouts of all of a series' queries together would cost half of those.

## The tail, traced in the simulation

We followed each narrow query that took over 45 s in three seeds of `simulate scouted-burst`. There were two kinds.

**Those that ended, after 46 to 68 s, waited for summaries.** A series costs over 300 core-seconds, several come in turn, and each crash takes a quarter of what has been made. We found no bug there.

**Those that did not end in 200 s were all moving flows under `index`.** Two bugs hit them. Their scouts [begin again](bugs/q640-scouts-begin-again.md) with each new planner or coordinator.
And a race [demotes the query](bugs/q641-a-race-demotes-its-query.md) to `bulk`, after which its scouts stand nearly still. Three cures for the second were tried, each by itself, on twelve seeds.
A change alters the queries that a seed draws, so the rows are not the same queries.

| narrow queries, but for dense ones under `index` | all | ended after a minute | not ended in 200 s | median (s) | of the moving flows |
|---|--:|--:|--:|--:|--:|
| **as it is** | 423 | 24 | 22 | 16.2 | 32.2 |
| no race after a takeover, nor for slow scouts | 437 | 50 | 20 | 14.7 | 27.3 |
| a racing query's scouts keep their own level | 438 | 59 | 19 | 15.3 | 25.6 |
| no race under `index` | 439 | 39 | 13 | 14.4 | 21.5 |

None has fewer queries over a minute, so none was kept. The cores are full, and what one query gains another loses. `efaa2939` has their code.
The real burst's slow queries were not under `index`, so they are probably of the first kind. That tail needs less replay, and not another order.

## What cut a series into 23,000 epochs

It was memory, which the simulation does not model for a replay. [The real burst's](third-full-size.md#the-cold-burst) traces rule out the planner: the report's plans and splits made about 2,000 epochs.
But of 2,466 summaries that a new planner evicted, at least nine in ten were 1.2e8 to 1.3e8 instructions long, and they followed each other on one worker. 3e12 divided by that is 23,000.

A replay seals whenever it fills its reservation. On those nodes that is 1,725 MB. While jobs of several levels compete it is half of that, or twice the guest's size, which made about 920 MB.
The guest takes about 440 MB of either, and its shadow is charged to the rest. So the room for the log itself shrinks far more than by half. One core shows the same on 3.6e9 instructions of `routing` at 3e10:

| reservation, about | epochs | their size | CPU seconds, on a busy machine |
|--:|--:|--:|--:|
| 1,725 MB | 6 | 335 MiB | 19.2 |
| 860 MB | 18 | 448 MiB | 21.1 |
| 575 MB | 48 | 569 MiB | 24.0 |

So the replay pays little, and every later pass pays for each hop. It was not changed. A least reservation of three times the guest, in `assign_replay`, is the thing to try.
But a turn would then hold five replays in place of seven, and only a real burst at that size can weigh the two.
