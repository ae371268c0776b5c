# The fourth design at full size

## The questions for a large cluster

These were written before any machine was started. One machine cannot hold a recording of 3e12 instructions with its graph, and has neither 100 workers nor a store that lies 2 ms away.
[The last run at this size](where-the-time-goes.md) failed for causes that no smaller run had shown, and their mends have been tried [only at a tenth](rehearsing-the-full-size.md).

| question | workers' cores |
|---|--:|
| Has the cold burst a narrow p99 of 60 s, while a worker is killed, paused or cut off every 30 s? Are the workers busy, or do they wait for the store? | 800 |
| Does a first question with a dense flow end in 40 s? | 800 |
| Does a link end, and in 110 s? Which of its phases waits? | 800 |
| Does a linked report take 1.5 s, and a window 6 s and 100 core-seconds? | 64 |
| Does all-to-all give its ends in a minute, and its last row in five? | 64 |
| Has the linked mix a narrow p99 of 1.5 s under faults, and is every accepted query answered? | 64 |
| Has an incident on a growing run a narrow p99 of 5 s under faults? | 64 |
| Does the full store come back from a blackout, with the recording whole? | 64 |

The store runs alone while the recording is made, and 800 cores are held only for the first three rows.

## The answer

**The cold burst meets its target for narrow queries. Every other row that was measured misses, and the link and the linked reports are slower than in the third design.** No checked answer was wrong, and the store came back whole from a blackout.

| | the limit | [the third design](third-full-size.md) | now | target |
|---|--:|--:|--:|--:|
| the burst: the typical narrow query | about 2 s | 6.8 s | 5.5 s | |
| the burst: the slowest of 29 narrow queries | 19 s | over 90 s | **45.5 s** | 60 s |
| the burst: queries that passed the time limit, of 50 | | 10, at 90 s | 8, at 120 s | none in 15 minutes |
| a report, cold and alone | 19 s | 46 s | 47 s | 40 s |
| a link | 75 s, by the store's writes | 250 s | **298 s** | 110 s |
| a linked report of 386 MB, from the end of the run | under 1 s | 3.7 s | **78 s** | 1.5 s |
| a linked window | 2 s | 15 to 19 s; 450 core-seconds | 13 s; 128 core-seconds | 6 s; 100 |
| the ends of all-to-all | 46 s | | 147 s | 60 s |
| all-to-all, to its last row | | a sixth in 300 s | not a quarter in 335 s | 300 s |

**How the limits were counted.** A cold report needs a scout of 3 s, and then the 12,700 core-seconds that logging the run took, on 800 cores. A link's 21,600 core-seconds would take 27 s, but four copies of its 60 GB take 75 s at the 3.2 GB/s
that this store wrote. The linked rows' limits are their own CPU time on 64 cores, and the third design's for the report.

## How it was measured

The program had the code of `6e255ce5`, built for release. There were 100 workers of 8 cores and 32 GiB, and the bundled Ceph on 56 hosts of 2 cores. They were 2 ms apart, through tunnels that use their own cores.
**Each figure is from one run, and no earlier release ran on these machines.** Their hosts took 5% of the workers' time, and 15% of the store's. The machines cost 553 core-hours, and 800 cores were held for 17 minutes.

    contrail generate routing --instructions 3e12 --seed 10016 --upload day      # 70 minutes; 65 GB, where format 4 took 98
    row burst results/burst --seed 90431 --timeout 120 --cold-checks-for 1

`sqlite` and `mixer` had 3e11 instructions. The recordings' seeds were fresh. **The burst's was not:** both earlier runs and the rehearsal used it, and it is known to have a report. In the burst and the mixes a worker was killed, paused or cut off for 15 s in every 30.
The other rows had no faults. The burst was stopped at 120 s for each query, to save the budget, so its target for all 50 was not measured.

| answers | checked by |
|---|---|
| the burst's 42 | The graph gave the same SHA-256 for 14, of which 6 were empty. The report and two channels were stopped before the graph had answered. The other 25 are about recordings or policies that had no graph, and are unchecked |
| the lone report | One SHA-256 from summaries on 800 cores, from the graph, and from summaries on 64 cores after the blackout |
| 202 linked answers of the mix and the single queries | Cold queries gave the same for the 93 smallest, of which 41 were empty. The rest, the window among them, were not reached |
| the ends | nothing |
| the incident with faults | summaries, 30 of 50 |

## Where the time goes

Times are seconds from the job's submission. The shares are of all cores of the phase's workers, up to the 90%. No machine waited for a disk for over 1% of any phase.

| | begins | half | 90% | last | computing | node, gateway, network | stolen | idle | what they wait for |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **the report in the burst:** scout | 0 | | | 5.0 | | | | | it is blocked for half of that |
| pass, in 410 hops | 12.9 | 41.9 | 43.3 | 43.4 | 57% | 12% | 5% | 26% | the replays, which share the cores with all other queries |
| **the report alone:** scout | 0 | | | 2.9 | | | | | |
| replay | 2.9 | 25.1 | 26.8 | 29.6 | 65% | 8% | 5% | 22% | the store, at first |
| pass, in 541 hops | 13.7 | 41.8 | 44.8 | 45.2 | 29% | 3% | 2% | 66% | the worker before them in the chain |
| **the link:** replay and prepare | 0 | 25.0 | 28.0 | 34.1 | 56% | 9% | 5% | 29% | the store |
| join | 36.6 | 48.4 | 51.4 | 58.0 | 10% | 4% | 4% | 81% | there are only 128 tasks |
| tie | 58.8 | 61.9 | 64.0 | 66.9 | 29% | 8% | 8% | 54% | |
| solve | 66.9 | | | 95.7 | | | | | one task |
| write segments | 95.7 | 150.3 | 156.0 | 159.3 | 5% | 5% | 6% | 84% | the store's writes: blocked for 15 times their CPU time |
| rename families | 159.3 | | | 184.0 | | | | | one task |
| sort entries | 184.1 | 193.7 | 198.2 | 217.1 | 17% | 13% | 9% | 61% | a tail of 19 s, whose cause we did not find |
| write buckets | 217.6 | 252.9 | 259.2 | 269.3 | 4% | 5% | 5% | 85% | the store's writes |
| publish | 269.3 | | | 298.1 | | | | | one task, blocked throughout; we did not find on what |

**In the burst the machines now work.** Tasks had 57% of the cores, against 27% [before](where-the-time-goes.md), and the store sent 325 GB in place of 920. Its hosts were half busy. `routing` was logged 1.04 times under `data`.
Of the replays' 60,400 core-seconds, 34,500 went on `routing` under `index`, which reached two thirds of the run. Its five queries passed 120 s, as did a channel, a window and all-to-all. Sealing took a third of the replays' time.

**The lone report waits for its pass,** which ends 15.6 s after the last replay. The replays' tail is 2.8 s. The last workers had the median one's instructions, ran at up to 7% more time for each, and were mostly blocked for longer.

**The link is idle for four fifths of its time.** Three single tasks take 83 s, against a target of 15, and two phases that write to the store take 115. The store wrote 334 GB, with its hosts 60% busy and the busiest at 95%.
About three tenths of the run's summaries were still cached, so the link was not wholly cold. It had no faults.

## Linked reports have become slow

The last report took 78 s and 190 core-seconds, where the third design took 3.7 s and 5. It was blocked for 1 s. A report with 3.7 GB of text took 39 s. In the mix, 16 reports took up to 13 s, and four passed 60 s.
In 46 samples of its threads, nearly all were decoding and checking blocks of segments or of the index. So its totals' ancestors are read from the segments, and not from their copies in the index.

**One machine shows it,** if the run is cut into as many epochs:

    contrail generate routing --instructions 1e10 --seed 5 --out run
    contrail link run --policy data --epoch-instructions 2500000

| the last report of that run, on a busy machine | graph | wait | CPU |
|---|--:|--:|--:|
| with the default epochs | 243 MiB | 0.3 s | 0.8 s |
| with 4,000 epochs | 365 MiB | 2.9 s | 8.5 s |

We did not find the cause, and 0.3.0 was not run on that case. We have two suspects. A wave names families only by predecessors, so they may break where a total skips an epoch.
And a report is now cut into eight pieces, each of which reads the shared blocks again. The rehearsal had a tenth of the epochs, and its reports took 3.4 s.

## The other linked rows, on 64 cores

| | |
|---|---|
| 51 narrow queries, one after another | median 0.26 s, and at most 3.5 s |
| the mix at 200 a minute | Narrow median 0.40 s. All 80 backward queries that were no reports took under 1.1 s, and the slowest forward one 37 s. Of 50 wide queries, 41 were refused and 6 passed 60 s |
| the ends of all-to-all | 147 s and 2,970 core-seconds, for two rows of 2.7 GiB. At second 100 the tasks had ended, and the coordinator went on alone |
| all-to-all | It was `done` after 13 s, with an estimated 67 GiB. `contrail expand --jobs 8 --shard 1/4` had not ended after 335 s. We did not profile it |

**The incident** ran on nine workers, with three live runs of 1.5e11 instructions, so at a twentieth of the size. Its slowest narrow query took 8.6 s with no fault, and 7.1 s with faults, at a median of 0.7 s. Forward queries took 2 to 3.5 s at the median, for 0.4 core-seconds.
Following the three runs took 2.9 cores. The run without faults is unchecked, since the client's disk was too full for summaries.

## The blackout

Every process of the 56 storage hosts, etcd, the monitors and the eight workers was killed at once, with about 140 GB stored. Page caches were written out and dropped before the restart, so no unsynced write was lost.
All storage daemons were up within a minute, and the catalog answered after 87 s. A cold report then replayed the whole recording in 201 s, and gave the same SHA-256 as before. The store was not moving copies at the time.

## What stands in the way

1. Linked reports: the case above reproduces it in a few minutes. They also set the linked mix's p99.
2. The link's three single tasks, and the store's writes. Without those tasks it would still take 215 s on this store.
3. The pass of a dense first question, which still changes workers five times as often as it needs to.
4. `routing` under `index`, which has no hub.

## Wrong guesses

- We trusted the rehearsal's 3.4 s for reports. The number of epochs, and not of instructions, was the size that mattered, and one machine could have shown it.
- The first client's host took two fifths of its time, so the recording would have needed 160 minutes. We timed a short run on every machine, which gave 11 to 32 s, and began again on the four quickest.
- We asked for the linked rows' cold checks while 800 cores were held. The slow reports used up that time, for 55 core-hours and no check.
