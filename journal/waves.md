# Linking in waves

**Decision.** A link goes forward in waves. A wave joins epochs by address, gives placeholders to what an epoch only copies or unites, and leaves two small serial steps.
A link that keeps losing machines still saves its results in the store, since shorter waves did not end under steady losses. [A later entry](links-under-losses.md) has changed how, and how the steps exchange their results.

**Problem.** At full size a link took 250 s on 800 cores, and [168 of those were serial](third-full-size.md#on-800-cores-c9d94103): two chains over the epochs' transfers, and the naming of families.
The first chain also read every summary, and so moved from worker to worker 781 times. Under `table` the chains were five times heavier still.

Figures are CPU seconds of single runs, on a machine under a load of 60 to 140. There the same replay varies by a quarter, so compare each stage with the replay of its own run. Sizes and round trips are exact.

## The design

`graph/src/link/wave/mod.rs` lists the steps. A prototype had shown that neither a graph with a node for every moved value nor a tree of composed transfers pays. These points differ from that prototype:

| question | option | verdict |
|---|---|---|
| When are unread exits found? | From the summaries, in an exchange of its own before pruning | Not built. It would save about a tenth of the CPU under `data`, but keeps the summaries until the whole run is replayed, and makes open and closed waves differ in two more stages |
| | By each shard, in the same task as its join | Chosen. A summary is read once, and an epoch exchanges two items with a shard, not four |
| How do the solver and an epoch agree on a name? | Both compute the same function | The prototype's way. It forbids merging a chain of unions into one definition |
| | The solver's names stand, and the epoch names only the rest | Chosen. A union that one exit alone draws on is written out in that exit's definition |
| Which carried unions keep their keys? | All that are stored | The old way |
| | Those that an exit holds | Chosen, for followers too. It is most of why SQLite's graph under `data` fell from 40 to 28 MB |
| Where do provisional families wait? | In a file of the worker | Built first. A lost worker then cost its segments, and renaming fetched from every worker |
| | In the store, in an object that is deleted at the end | Chosen |

The small first step that was planned, renaming beside the old chains, was not built by itself. Its gain is the row of the families below. Fetching ahead needed nothing: a task's node already fetches sixteen items at a time before it starts.

## Each step's cost

`graph_costs`, 2.5e10 instructions in 30 epochs, on one thread each. In a cluster the solver and the renaming decode and encode on all cores of their node, so they wait less than this.

| | `routing`, `data` | | `routing`, `table` | | `sqlite`, `data` | | `sqlite`, `table` | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | before | waves | before | waves | before | waves | before | waves |
| replay | 108 | 108 | 108 | 108 | 85 | 104 | 109 | 105 |
| the chains, or solve | 0.13 | 0.13 | 1.79 | 0.85 | 0.28 | 0.44 | 0.82 | 1.43 |
| name or rename families | 0.43 | 0.14 | 0.98 | 0.21 | 0.27 | 0.005 | 1.23 | 0.31 |
| all else before the index | 46 | 76 | 73 | 83 | 3.4 | 7.3 | 8.4 | 11.3 |
| the index | 40 | 42 | 47 | 51 | 4.1 | 1.1 | 20 | 20 |
| in all | 195 | 227 | 231 | 243 | 93 | 113 | 140 | 138 |
| graph, MB | 659 | 664 | 764 | 763 | 40 | 28 | 114 | 102 |
| round trips of a forward query: median, p99 | 4, 38 | 4, 40 | 4, 43 | 4, 43 | 6, 12 | 8, 14 | 8, 57 | 8, 56 |
| its CPU at the p99, ms | 512 | 513 | 600 | 595 | 3.0 | 4.0 | 388 | 419 |

Backward queries took the same round trips, or one more at the p99. We think that SQLite's two more forward trips under `data` come from unions that only a dead placeholder reads, which a closed wave keeps. We did not test that.

`contrail link --trace` on the same runs, against `7e6c23d1`. Each cell gives that program and then this one. The serial tasks' CPU includes their helper threads, and so grows with the cores.
This build also has the solver's table with a bitmap for each bucket, in place of a binary search that had taken a quarter of `sqlite`'s solving. That change was not timed by itself.

| | serial tasks, s | all tasks, s | wait, s | graph, MB |
|---|---|---|---|---|
| `routing`, `data`, 4 cores, side by side | 1.14; 0.41 | 248; 291 | 160; 179 | 675; 688 |
| the same on 16 cores, in turn | 1.31; 0.66 | 256; 313 | 21.4; 29.6 | |
| again | 1.24; 0.67 | 267; 315 | 25.7; 28.9 | |
| `routing`, `table`, 4 cores, side by side | 4.62; 1.40 | 253; 262 | 188; 188 | 791; 790 |
| the same on 16 cores, in turn | 8.16; 2.62 | 323; 327 | 29.6; 28.0 | |
| again | 8.02; 2.48 | 341; 346 | 41.4; 40.4 | |
| `sqlite`, `data`, 4 cores, side by side | 0.83; 0.68 | 107; 111 | 31.1; 31.6 | 39; 28 |
| `sqlite`, `table`, 4 cores, side by side | 3.46; 1.76 | 151; 155 | 43.4; 43.6 | 115; 102 |

The aims were a quarter of the serial CPU on `routing` and half on `sqlite`, 1.15 times all CPU, and two thirds of the wait. Only all CPU under `table` met its aim.
**On one machine a link waits for cores and not for its serial steps, so under `data` it has become slower.** What waves save are the hops between workers and the serial steps of a long run, which only a large cluster shows.
Neither that, nor 1e11 instructions, nor Redis was timed here.

## Every built-in guest

At 3e9 instructions, before waves. `scatter` did not end in 200 s under either policy.

| | CPU under `table`, s | of which serial | the largest stage after the replay |
|---|--:|--:|---|
| `classifier` | 100 | 3.8 | sorting entries, 27 |
| `blowup`, too large | 94 | 6.0 | pruning, 13 |
| `learner` | 92 | 4.7 | sorting entries, 44 |
| `compactor` | 38 | 0.08 | pruning, 4.4 |
| `routing` | 26 | 0.22 | sorting entries, 3.8 |
| `skew`, too large | 20 | 0.01 | pruning, 2.4 |
| `sqlite`, `duktape`, `mixer`, `walker`, `chains` | 18, 12, 9, 8, 6 | under 0.2 | under 0.8 |

In the two worst that link, nearly all of the serial time was the naming of families. In `graph_costs` renaming takes 0.06 s for `classifier` and 0.5 s for `learner`, with sorting at 9 and 35 s.
That run cut the epochs elsewhere, and `classifier`'s sorting may owe more to that than to waves.

## Losses

*Wrong guess:* that a link under losses could go on in shorter open waves, so that its saved results could be deleted. `79e17dad` does so: a wave that has lost two planners, or two fifths of its files, begins again a quarter as long.
It passes the storms, but not the three tests in which a worker or the planner dies every quarter or half of the link's own time. With 12 seeds each, most links had not ended after eight times that.

A wave has about ten steps in a row however short it is, and six need the files of the step before. So shortening does not shorten the time for which it must be spared. And each open wave leaves a graph that is larger and slower
for good, where a fault should cost only time. So the saved results stayed, and a savepoint lists the steps of the wave under way. Only a wave that fits no memory is shortened.

The simulation also showed that every epoch reads the few files of the shards and the solver. Where a worker could not serve those in time, the old link had soon lost two workers and turned to the store. The new one kept trying.
Copying only the file that had failed did not help, since a join that had thousands yet to fetch went on fetching. Now a failed fetch from a worker that is still alive two seconds later makes the link save, and start its running steps again.

## The verdict that a graph is too large

It used to go by the pruned epochs. A closed wave prepares its epochs before it knows what is dead, and `skew` under `data` has hundreds of MB of those for a graph of 1.2 MB.
So a closed wave goes by the segments that it writes, unless its prepared epochs pass 16 times the budget or fit no disk. A graph that is too large is thus found later than before.

Transfers are now weighed packed, and `blowup`'s regular ones pack very well. So at 3e9 it is no longer refused after 100 s: its link had not ended after 430 s.
At 4e8 it links in 65 s to 44 MiB, so at 3e9 it would take about 490 s, and pass its budget by half. `learner` did that before, since the index is not weighed.

## A test that the link's random numbers decide

The simulation draws a link's pace and a test's arrivals from one generator. With waves, `at_half_the_full_load_at_most_one_expensive_linked_query_in_a_hundred_is_refused` got other arrivals, and refused 21 of 1,200 where 12 are allowed.
The six seeds had passed by luck, with 11: over 48 seeds `87d7841e` misses the hundredth too. Refusals came in episodes, since the first makes a node refuse all reads that wait.
An episode began either with four reads waiting for four seconds, or with two while some accepted read was late. But a read that waits for its vote has no cores, and delays nobody.

| admission | refused, of 9,600 | the tests of overload |
|---|--:|---|
| `87d7841e` | 126 | |
| the same rules, with waves | 210 | |
| one refusal is not yet overload | 141 | |
| a crowd is five | 136 | |
| a late query is no reason to refuse a read early | 121 | |
| the last two | 63 | one failed, for reads that wait for a follower |
| **the same, with the old rule about a late query for those reads** | the same 63 by construction; not run again | pass |

We do not know whether all of the step from 126 to 210 is chance. It is a little over two standard deviations.

## At full size

**The link did not end.** `8a0e7c9e` linked `routing` at 3e12 under `data` on 100 workers of 8 cores, 2 ms apart, with SeaweedFS and no injected fault. The old linker had taken 250 s.
The first attempt failed at second 166, and the second was stopped. The first one's trace is lost, so this account rests on each machine's counters, sampled twice a second, and on the code.

| second | what was seen |
|---|---|
| to 50 | About 3,520 epochs are prepared. From second 45 nearly all cores are idle |
| 50 | The 128 joins begin. One worker sends up to 107 MB/s, and the median one 0.5 |
| 51 to 53 | Five other workers take its place at about 100 MB/s each, and then others. Under 3 GB pass between workers |
| 51 to 54 | Workers read 20 GB from the store, and some executors are busy again. The first saved objects date from second 51 |
| 54 to 88 | The workers save 59.5 GB in 16,033 objects |
| from 88 | The store sends 6 to 7 GB/s while executors use no CPU, until requests take over 25 s |

### Why it began to save

*Shown by the code.* A join fetches one item from each epoch, with a request for each and sixteen at a time. All joins went through the epochs in the same order, and neighbouring epochs lie on one worker.
So up to 2,048 requests went to one holder at once, which fits the counters. Each request that found no connection made its own: in a test, 64 reads made 64 connections.
A holder allows 1,024 handshakes at once. A connection has 2 s, and a request 5 s. Serving an item is only three system calls on a blocking thread.

*Inferred.* The crowded holders were silent for a second, the planner gave them up, and two losses made the link save. That fits the reads from the store, which look like replays, exactly one second after the joins began.
*Wrong guess, probably:* that a failed fetch made it save. That rule waits two seconds, so it could not have acted by second 51. Neither cause is proved. The planner also sends every join a list of 3,520 files, and may itself have fallen behind.

*Not reproduced.* On one machine, 40 nodes of 4 cores took `chains` at 1.28e11 through 128 joins over 3,201 epochs, and on to writing segments, with no loss and no saving. The joins took 11 s, on a machine that was short of cores.
Over loopback, 2,048 simultaneous first reads from one holder also all succeeded.

`b376cd90` has each task fetch its items in a random order, and has all calls to a peer wait for one connection. A holder should then have about 20 requests under way, on 99 connections.
**Its effect was not measured, and it has not run at full size.** The ties read the joins' files in the same way, so it covers them too.

### Why saving cannot end

A saved bundle is one epoch's, and a shard needs one item of every bundle. So the items that a join reads are all in different objects, and no two of its ranges can be merged. Each item takes two requests, for its bounds and for its bytes.
That is 128 × 3,520 × 2, or 900,000 requests, and the ties then need as many again. SeaweedFS [fetches a whole object of this size for each range](reads-in-a-burst.md).
At 3.7 MB an object, the joins alone would move about 3 TB, which is eight minutes at this store's limit. Other stores would still have the requests to serve.
A request that passes 25 s gets its worker left out, which the second attempt's trace shows 158 times. Saving is never switched off, so the second attempt did the same.

So at this size a link that lost two workers, or failed one fetch from a live worker, was unlikely to end on this store. [The cure](links-under-losses.md) has an entry of its own.

### What we recommend

1. **Save by reader, not by writer.** A worker should store, for each shard, one object with that shard's items of all its epochs, and a join should store one for each such group of epochs. Offsets belong in the task's note.
   An exchange is then 12,800 reads of whole objects, and moves each byte once on any store.
2. **Read from the worker while it lives.** A copy now replaces its file, so all readers turn to the store. If it were only a fallback, a loss would cost the store one worker's share.
3. **Count only lasting losses.** A worker that was silent for a second and comes back with its files should not count towards saving, nor should one fetch that succeeds when it is tried again.
4. **Ask a holder for all of a task's items in one request.** That turns 450,000 requests into 12,800. It comes last, since 3,520 round trips of 2 ms, sixteen at a time, take under a second.

The next run at full size should keep every attempt's trace, and the trace should say why a link began to save.

## What stands in the way

- **The index** is a fifth of the CPU, and most of what `classifier` and `learner` cost beside their replays. At full size its two steps took 42 s, mostly waiting for the store, since sorting reads every segment back.
  Sorting a segment's entries for inputs where it is written would spare most of those reads. It was not tried.
- **A closed wave prepares what is dead.** That is the 30 s that `routing` lost under `data` above. `skew` loses most: 42 s in place of 14, since its costly phase is one long transfer
  that nothing reads. That is pruned, packed, and unpacked twice. Having *tie* pass on only the live unions would spare the second unpacking, and finding unread exits from the summaries would spare it all.
- **The solver decodes every definition,** though a closed wave needs a fiftieth of them on `routing`.
