# Fault campaigns on the first scheduler

A record of what was measured up to `19bd4a8`. [reliability.md](../docs/internals/reliability.md) says what is true now.

What has been done to break Contrail, and what came of it.

## What a fault costs a user

`contrail-bench faults` times the `contrail` program on four two-core nodes, each in a network namespace, and checks every answer. Four users
repeat a warm query. One cold query of 3e8 instructions is submitted just before the fault, to the victim if that is a node, and another
just after. The table gives whole waits in seconds, at `63add4c` and with the changes up to `2e74b2f`.
[half-dead-nodes.md](half-dead-nodes.md) says what changed.

| fault | longest warm | cold, before the fault | cold, after it |
|---|---|---|---|
| none | 0.1 → 0.1 | 0.5 → 0.6 | 0.6 → 0.8 |
| kill, node | 0.5 → 0.4 | 0.4 → 0.4 | 0.8 → 0.6 |
| pause, node | 1.7 → 0.6 | 2.7 → 0.8 | 0.6 → 0.8 |
| slow, node | 0.3 → 0.4 | 1.2 → 1.0 | 3.2 → 0.8 |
| isolate, node | 3.1 → 2.8 | 2.7 → 0.9 | 0.7 → 0.7 |
| partition, node | 6.6 → 1.0 | 2.7 → 0.6 | 0.9 → 0.9 |
| partition-peers, node | 1.4 → 0.3 | 8.6 → 0.8 | 2.0 → 0.6 |
| partition-etcd, node | 5.1 → 0.5 | 5.8 → 0.7 | 5.5 → 1.0 |
| partition-store, node | 0.1 → 0.1 | 0.5 → 0.3 | 20.8 → 1.5 |
| partition-incoming, node | 1.3 → 0.7 | 5.5 → 0.9 | 0.8 → 0.8 |
| partition-outgoing, node | 6.0 → 0.4 | 5.8 → 1.1 | 0.5 → 0.8 |
| pause, etcd-leader | 1.3 → 0.6 | 1.2 → 0.7 | 1.6 → 1.0 |
| pause, etcd | 0.1 → 0.1 | 0.5 → 0.3 | 0.6 → 0.4 |
| pause, gateway | 0.0 → 0.1 | 0.5 → 0.5 | 0.6 → 0.7 |
| pause, storage | 0.1 → 0.1 | 6.8 → 4.0 | 6.8 → 3.9 |

Each figure is one trial. The two ran side by side on a shared machine, the later one in the test profile. A warm query's median was 0.03 to
0.06 s in both, process start and TLS included, and 0.18 s beside a slow node. **The 2.8 s under `isolate` is unexplained;** two earlier runs gave 0.5 s.

With `bench/run --instructions 1e9 --queries 180 --rate 120 --fault-every 10` on eight cores, `63add4c` and `65ee183` ran side by side. The slowest
narrow query took 5.1 s and 2.6 s, and the slowest warm one 1.2 s and 1.5 s. The engine changed between them too.

## The fault checker

`crates/verify/checker` loads a real cluster while faults strike, writes down all that its clients send and get back, and then checks
that history against [the promises](../docs/promises.md). Its clients upload, submit, repeat, cancel, hang up and resume elsewhere,
over HTTP and through the `contrail` program. One asks for large answers, of up to 40 MiB, and one for explanations and searches.
`make test` runs it under nine faults.

    make campaign FAULTS=300    # as root; over an hour
    scripts/plant-bugs          # shows that it can fail

A campaign gives each process a network namespace and a file system, so partitions, full disks and lost writes are real. A fault
lasts until the cluster has answered queries and saved a recording without that machine. Its nodes evict summaries before
they would spill any, unless `--summary-cache-mib` is raised or `--memory-per-core-mib` lowered. On many machines, inject the faults
yourself, and run the bundle's checker on a host that they spare. Its users share recordings, so the cluster needs `access.default_readers = ["everyone"]`:

    contrail-checker prepare T
    contrail-checker load T --cluster client.toml --contrail bundle/bin/contrail --seconds 600
    contrail-checker check T    # after writing T/faults.log: see `load --help`

Keep such a run below `queries_kept`, or old queries expire and count as lost.

### Campaigns on one machine

Fifteen campaigns made 27,654 queries and 8,419 recordings under 352 faults, each on 17 processes with four one-core nodes.
No row was wrong or revised, and no acknowledged query or recording was lost. A third of the queries were tiny, and the runs had
at most 3e8 instructions. They found five bugs, all fixed:

| bug | how it showed | the fix |
|---|---|---|
| A worker that could not read the store kept its epochs, and failed them one at a time. | With one node cut off from the gateways, or its clock an hour out, cold queries took a minute or more. | It probes the store, and its epochs move. |
| A coordinator in the same state never let go. | Two queries **failed under a single fault**, with `store_failed`. | It hands the query over after one deadline. |
| A storage daemon that could be called but could not call out stayed in the map. | No recording was saved in the four minutes that the fault lasted. | The monitors give it 15 s, not 900. |
| A recording that was deleted during a submission was called damaged. | Four replies of `bad_recording`. | The node looks in the catalog again. |
| A coordinator opened streams of a query that had been cancelled elsewhere. | One end marker after a cancellation, with the right rows. | It asks etcd first. |

After the last fix, three more campaigns of 1,695 queries under 17 faults broke no promise. The last two bugs were rare races, so
that says little about their fixes. Four earlier campaigns are not counted: the machine's own disk filled up under them.

**What a fault costs:** the longest that any running query stood still, in seconds, as median / worst (faults). These are from the
seven campaigns after the first two fixes, with the 32-core machine's load between 70 and 200. With no fault it was 0.8 / 5.3.

| fault | node | etcd leader | storage | monitor | gateway |
|---|---|---|---|---|---|
| clock-jump | 5.9 / 28.0 (11) | | 3.7 / 3.8 (2) | 5.2 / 5.2 (1) | 3.8 / 4.4 (3) |
| damaged-disk | 0.3 / 1.4 (7) | 1.9 / 1.9 (1) | 2.9 / 4.1 (2) | 1.0 / 3.7 (2) | 0.3 / 0.3 (1) |
| empty-disk | 0.4 / 1.7 (13) | 1.7 / 1.7 (3) | 0.6 / 4.6 (2) | 3.2 / 3.8 (3) | 0.3 / 0.3 (1) |
| full-disk | 1.2 / 4.3 (7) | 3.5 / 4.9 (2) | 0.9 / 3.9 (2) | 4.7 / 5.9 (3) | |
| isolate | 2.3 / 3.8 (8) | 1.9 / 4.3 (4) | 5.9 / 6.0 (2) | 1.8 / 3.5 (2) | |
| kill | 1.5 / 6.3 (15) | 1.3 / 1.3 (1) | 3.1 / 3.1 (1) | 2.9 / 2.9 (1) | 0.6 / 3.3 (3) |
| old-disk | 0.5 / 1.9 (9) | 1.7 / 1.7 (1) | 4.1 / 4.1 (1) | 0.9 / 0.9 (1) | 0.2 / 0.2 (1) |
| partition | 2.2 / 4.9 (9) | 3.7 / 3.7 (1) | 4.1 / 5.8 (3) | | 4.8 / 4.8 (1) |
| partition-etcd | 5.5 / 13.2 (7) | | | | |
| partition-incoming | 4.8 / 20.0 (11) | 1.2 / 1.2 (1) | 6.0 / 6.0 (1) | 1.4 / 3.2 (3) | 1.1 / 3.1 (3) |
| partition-outgoing | 2.2 / 7.2 (7) | 3.3 / 3.7 (2) | 10.0 / 14.3 (3) | 7.3 / 7.3 (1) | 5.2 / 5.5 (3) |
| partition-peers | 2.6 / 5.5 (10) | 1.3 / 1.3 (1) | 4.6 / 6.1 (2) | 2.9 / 4.9 (3) | |
| partition-store | 9.1 / 26.2 (7) | | | | |
| pause | 2.1 / 7.3 (6) | 4.9 / 4.9 (1) | 2.4 / 3.1 (2) | 2.3 / 2.3 (1) | 0.5 / 0.9 (2) |
| pause-past-lease | 2.3 / 5.9 (9) | 3.1 / 3.1 (1) | | | 3.7 / 3.7 (1) |
| power-loss | 0.8 / 4.9 (10) | | 1.5 / 5.1 (4) | | |
| restart | 0.4 / 3.0 (9) | 0.8 / 3.2 (3) | 0.6 / 4.6 (2) | 3.5 / 4.1 (3) | 0.3 / 0.3 (1) |
| slow | 5.2 / 25.3 (4) | 4.3 / 4.3 (1) | 2.1 / 3.5 (3) | 0.7 / 2.9 (2) | 4.3 / 4.3 (1) |

After a node was killed, its epochs were with other workers in 0.4 / 0.6 s (15), and its queries moved under a new coordinator in
0.2 / 0.6 s (10). After a partition those took 1.0 / 1.7 s (9) and 2.2 / 2.5 s (7). A blackout cost 18 s, an etcd member's
amnesia 20 s, and destroying two storage machines 3 s. Killing two and leaving them down cost 30 s.

**After the work on half-dead nodes,** four more campaigns ran. The first, at `fb194b2`, **broke QueryEnds and ServiceResumes**: on a node
short of memory, an urgent replay and a suspended one waited for each other for ever. `65ee183` fixes that. The same faults then ran again,
and two other sets, the last with the change of `2e74b2f`: 6,896 queries and 1,805 recordings under 56 faults, with no breach.

A query moved again under a new coordinator within 0.8 s of a single fault, but for three cuts from etcd or from everything, which took 1.9 to 2.5 s.
Seven single faults still show a query standing still for 4 to 9 s. In four it was under `index`, which gives way to others. In two it had ended,
while the checker's client kept returning to a node without etcd; that is what `2e74b2f` shortens. One was a storage daemon that could not call out.

**With large answers, explanations and searches added,** one campaign at `cb2fde5` made 2,630 queries under 15 faults. No row was wrong.
It found two bugs, which `ea99c97` fixes. Each has a test that fails without the fix.

- An explanation whose recording was deleted meanwhile called it damaged, which **broke HonestErrors.** Views did the same.
- A node that had lost the store kept the reader of a stored answer waiting for 25 s. It now sends that reader away a second after it knows.

**With nodes that are short of memory,** so that summaries spill, the first campaign at `932653e` **broke AnsweredDespiteOneFault**: on nodes of 1.5 GiB,
6 of 1,512 queries failed with `over_budget`. On nodes of 400 MiB nearly all did. Each open recording kept its own native code, outside every budget;
now equal programs share it. Eight campaigns followed, from `26ba97d` to `19bd4a8`, five of them with 700 MiB to 1.5 GiB a core: 14,439 queries
under 75 faults, with no breach. Nodes of 400 MiB were not tried again.

**Planted bugs.** At `9791665` the checker caught all five of `scripts/plant-bugs`. It missed the second until it learned `no-quorum`, and at `932653e`
it missed the last, until [its load and its records were mended](fault-checker.md#what-the-load-did-not-reach).

| the bug | the promise that it breaks | breaches |
|---|---|---|
| the rejoin guard turned off | QuerySaved; RecordingSaved | 8 of 1,990; 3 of 513 |
| a query acknowledged before it is saved | QuerySaved | 12 of 268 |
| a recording acknowledged before it has three copies | ThreeCopies | 62 of 62 |
| epochs left half merged when a worker is lost | ExactAnswer | 32 of 2,142 |
| a result sent too early | ExactAnswer | 1 of 27,169, from a query that then never ended |

### On real machines

Twelve two-core virtual machines ran the bundle, as [operating.md](../docs/operators/operating.md) describes: three with etcd and a monitor, six
with storage, and all with a gateway and a node. The checker's eight clients ran on a thirteenth. A fault struck a whole machine
about every 13 s and lasted 4 to 7 s: power loss that drops unsynced writes, a pause, or a partition one way or both.

**At `be9a6f7`,** before any work on speed: 2,174 queries and 696 recordings under 31 faults. Then all twelve lost power at once
and were ready again in 21 s, two storage machines were destroyed, and everything was read back. No row was wrong or revised, and
nothing acknowledged was lost. It found **one bug**: three queries whose streams had ended well were then cancelled, because the end
marker could go out before etcd knew of it. The coordinator now vouches for the answer first. A further ten seconds of load showed
the cluster still serving; its own read-back was cut short, and left 8 recordings and 1 query unchecked.

**After the work on speed,** someone who wrote none of it repeated the check on thirteen such machines, eight of them with storage.
The runs had up to 1e9 instructions, and the oracle ran with native code turned off. A fault struck every 12 s, and lasted 4 to 8 s.
A slow network is 200 to 300 ms of delay and 5% loss; a slow disk is 20 operations and 2 MiB a second.

| commit | faults | queries | tiny | taken over | recordings | breaches | wait: median, 99%, longest |
|---|---|---|---|---|---|---|---|
| `f364825` | 30 | 4,248 | 988 | 22 | 940 | none | 0.5, 7.5, 19.3 s |
| `74b7fb1`, with the fix below | the same 30 | 4,363 | 983 | 26 | 927 | none | 0.5, 7.2, 11.1 s |

No node crashed by itself. At `f364825` the 133 conformance queries and ten on the five guests were exact too. Then all
machines lost power at once, were ready 21 s after their restart, and everything was read back. At `74b7fb1` all lost power,
two storage machines were destroyed, and everything was read back within 65 s of the others' restart.

The nodes' logs showed **one bug that the checker cannot see.** A query that was cancelled after its stream had ended became `done`
with no stored answer. Reading it computed it again, but deleting its recording first would have made it `answer_lost`. Such a query
now keeps its recording until the answer is stored. That happened once in the second run, and `make test` forces it.

In those two runs a query took up to 5.9 s to move again under a new coordinator, and a silent storage machine held one up for 6.1 s.

**The next check** came after the work on half-dead nodes, suspended replays, editions and explanations, again by someone who wrote none
of it. Twelve two-core machines ran the bundle: three with etcd and a monitor, seven with storage, and all with a gateway and a node. The
checker had a thirteenth, and an oracle with native code turned off. The runs had up to 1e9 instructions. A fault struck every 12 s, and
lasted 3 to 8 s.

| commit | faults | queries | tiny | large | taken over | recordings | explanations | searches | breaches | wait: median, 99%, longest |
|---|---|---|---|---|---|---|---|---|---|---|
| `5237474` | 26 | 5,180 | 856 | 103 | 28 | 1,080 | 250 | 385 | none | 0.3, 3.6, 7.6 s |
| from that to `06e059a` | 12 upgrades | 1,112 | 183 | 22 | 7 | 272 | 58 | 100 | none | 0.3, 4.4, 7.2 s |
| `06e059a` | the first 20 again, and 3 disasters | 5,224 | 899 | 88 | 39 | 1,046 | 262 | 390 | none | 0.3, 4.7, 37.3 s |

The upgrade took one host at a time, and the two builds were of different editions. The disasters came under load too: etcd's three
hosts were cut off from each other for 6 s, all twelve machines lost power, and two storage machines were destroyed. Uploads stopped for
7, 20 and 35 s, and after the last some readers waited up to 36 s for their answers. Then everything was read back, and every object had
all its copies again. In the logs that were read, no process had crashed by itself.

Five of the 46 single faults held a query up for over 3 s, and a slow disk for 6.6 s.

**The latest check, at `19bd4a8`, found no breach.** It came after the last change to the product, and after the work on overlapped hops, spilled summaries,
waves and bursts, by someone who wrote none of that. The machines, the oracle and the runs were as in the check before. The five hosts without storage gave
their nodes 2.5 GiB, so that summaries spilled: up to 2 GiB were held, and about 0.7 GiB of them in memory.

| faults | queries | tiny | large | taken over | recordings | explanations | pages of searches | breaches | wait: median, 99%, longest |
|---|---|---|---|---|---|---|---|---|---|
| 26 single ones, every 12 s, of 3 to 8 s | 3,656 | 840 | 97 | 30 | 824 | 229 | 304 | none | 0.6, 4.7, 10.9 s |
| then the five below | 2,531 | 711 | 71 | 60 | 467 | 156 | 240 | none | 0.6, 20.9, 38.6 s |

| under load | no query acknowledged for | no recording acknowledged for | a query stood still for |
|---|---|---|---|
| etcd's three hosts cut off from each other for 8 s | 9.3 s | 9.6 s | 9.4 s |
| five of the seven storage hosts without power for 13 s | 2.0 s | 15.9 s | 7.7 s |
| all twelve lose power | 8.8 s | 19.3 s | 5.8 s |
| two storage hosts destroyed at once, and replaced by empty machines | 0.5 s | 34.7 s | 24.8 s |
| a host of etcd and a monitor destroyed, and replaced | 0.8 s | 2.7 s | 2.1 s |

No query failed. Afterwards everything from both runs was read back, every object had all its copies, and the 133 conformance queries were exact.
No node's log showed a panic or an error; the logs of the three destroyed machines were last read before the second run.

The longest that any running query stood still under a single fault, in seconds. Each is one fault, or the worse of two. With no fault it was 0.9.
The machines' speeds vary, and their network is slower than a real one.

| fault, on a machine with | etcd and a monitor | storage | neither |
|---|---|---|---|
| power loss | 0.7 | 1.4 | 0.8 |
| the same, and back on an empty disk | 0.6 | 0.6 | 0.9 |
| the same, and back on an old or a damaged disk | 0.9 | | 2.3 |
| kill | | 0.9 | |
| pause | 2.3 | 2.4 | 2.1 |
| partition | | 2.9 | |
| the same, while clients still reach it | 0.7 | | 2.3 |
| partition from etcd's hosts | | | 2.6 |
| partition, incoming only | | 2.1 | 2.1 |
| partition, outgoing only | 2.1 | 2.4 | 1.6 |
| the clock an hour ahead, and back | 2.7 | | |
| slow network | | | 1.8 |
| slow disk | | **5.9** | |
| full disk | | | **3.6** |

A query moved again under a new coordinator within 2.3 s. **Two of the 26 stalls pass the aim of 3 s.** The slow disk held up queries for about
as long as it lasted, so this does not show what a longer one costs.

**Left unchecked there:** ThreeCopies, since no upload got as far as its manifest while storage was short, though none was acknowledged then.
Also an upgrade, a full store, damage to etcd's or Ceph's disks, and the views other than a search. Runs of this size are not known to reach waves,
findings that outgrow their budgets, or a row of gigabytes. Faults struck by the clock, and not at a chosen phase of a query.

### Overload

`contrail-checker overload` offers one cold query at random times. At the rate that four one-core nodes could take, the median wait
was 0.82 s, and 11 of 91 were refused. At three times that it was 0.95 s, and 203 of 283 were refused. That is 16% longer, against
a limit of 20%, in one run on a busy machine. [isolation.md](isolation.md) has the design.

On the real machines the cluster could take 4.8 cold queries a second at `f364825`, and 5.5 at `06e059a`, where a node has six places
for replays and no longer four. **At `19bd4a8` it could take 3.5, and the drop is unexplained:** the machines and the corpus differed, and so did
admission. Each is one run. The waits kept their limit in all three, and so did two bursts of 40 on the idle cluster.

| commit | load | accepted | refused | wait: median, 90%, longest |
|---|---|---|---|---|
| `f364825` | full | 80 | 8 | 1.09, 1.64, 2.91 s |
| | three times that | 80 | 129 | 0.89, 1.17, 1.93 s |
| `06e059a` | full | 80 | 3 | 0.77, 1.52, 2.37 s |
| | three times that | 80 | 125 | 0.81, 1.42, 2.12 s |
| `19bd4a8` | full | 80 | 12 | 1.74, 2.55, 3.47 s |
| | three times that | 80 | 102 | 1.54, 2.51, 4.23 s |
| | the bursts | 6 | 74 | 1.17, 1.39, 1.39 s |

On one machine, a sudden burst broke the limit in three runs of three, and in none since [nodes take on three recordings at a time](first-burst.md).
In those runs, on a machine at a load of up to 300, the lasting overload broke it once after that change, and three times before.

### What does not hold yet

- **A silent storage machine holds up reads for 2.7 to 3.6 s,** often over the aim of 3 s. One that cannot call out is given 15 s by Ceph's monitors.
- **A storage machine with a slow disk** holds up some queries and uploads for as long as it was tried, which is 7 s.
- **Queries whose summaries are far too large for the cluster** can pass the simulation's deadline of 900 s: in 2 of 1,000 fresh seeds of
  `simulate cramped-storm` at `19bd4a8`, 8300876 and 8300931. `make test` runs 300 others. No row was wrong. See [waves](waves.md).
- **A query that nobody reads waits for its lease,** 2 to 3 s, if its coordinator is silent.
- Clients other than `contrail` are quick to leave a paused node only if their own timeouts are short.

**Hard to aim at:** the later phases of such small queries are brief, so in the first campaigns 32 of the 57 faults aimed at them struck at another moment.

## The simulation

`crates/verify/simulation` runs the real scheduler, summaries, passes and message encoding in one thread, on simulated time. Every
row that any coordinator releases must be the oracle's next row, and whole. Once the faults stop, every query must end, and the
nodes must then fall silent with nothing left but summaries within their budgets.

    make simulate SEEDS=20000                                # `make test` runs 700 seeds, and the scripted cases
    CONTRAIL_TRACE=1 cargo run --bin simulate -- --seed 17   # one seed again, with every event

**Storms.** At `ea99c97`, all of 10,000 fresh seeds passed, from 7,000,000 on. Each has up to 8 nodes and up to 8 queries, with all three
strategies, and with pages, pieces and budgets that are often tiny. One in four keeps a partition for good.
At `19bd4a8`, 2,000 more passed, from 8,300,000 on; the table does not count them.

| | |
|---|---|
| rows checked | 2,595,527, none wrong, early or revised |
| queries | 39,380 answered, 4,447 cancelled, none refused, 6,027 lost with their coordinator before acknowledgement |
| ended by an explicit error, after three or more faults | 235 for tasks that were made to fail, 7 for workers lost on one epoch |
| nodes | 27,989 crashes, 21,007 pauses, 20,810 slowed, 21,214 false lists of members |
| coordinators | 27,589 takeovers; 10,344 deposed ones ran on until a worker refused them |
| network | 13,923 cuts, and 14,284 of the bulk lane alone; of 11 million messages, 485,569 lost and 355,793 repeated |
| work | 11,647 failed tasks and 21,172 attempts to spoil a summary; 143,634 of 394,087 epochs were sealed in several parts |

**One crash,** at a random moment of a query on 3 to 12 nodes, for 2,000 seeds each. Every query got its answer, and no epoch
that a living node had sealed was replayed. The times are simulated: the median, the 99th percentile and the most.

| the crash of | crashes | until new orders go out | until a lost epoch is being replayed |
|---|---|---|---|
| a worker | 1,786 | 0.45, 0.60, 0.60 s | 0.52, 4.27, 7.33 s |
| the coordinator, given a lease of exactly 2 s | 1,833 | 2.00, 2.00, 2.00 s | 2.00, 2.90, 6.88 s |

The aim is 3 s. For a worker, the last column misses it more than once in a hundred. It includes the wait for a free core.
[skew.md](skew.md) has what a kill, a pause, a slow machine and a dear epoch add to the whole wait.

**Full size.** `simulate crowd` runs 50 cold queries of up to 800 cores on 5,000 nodes of 8, with a crash every 3.6 s and epochs
that take up to 15 s. In the one seed run, all were acknowledged within 9 ms and answered exactly, in 20 s at the median and 43 s
at most. A node sent 9 messages a second on average. The guests are tiny, so this says nothing of what the passes cost.

**Planted bugs.** `scripts/mutate` plants 41, in the rules, native code, sealing, the passes and the scheduler. Each was caught in one of several partial
runs between `932653e` and `19bd4a8`; 17 of them are the simulation's to catch. One also hangs a test, which the script now stops. The simulation missed the one that joins
two attempts' parts of a frontier, so a unit test holds that.

**Bugs found.** [The journal](simulation.md) describes six, all fixed. None gave a wrong row.

**Not simulated:** bandwidth, real threads and memory, etcd and the store.

## Fuzzing

`make fuzz` runs libFuzzer, with overflow checks on. `make test` runs the same targets without it,
on 2,000 blind mutations each and on every input that ever broke one.

| target | beyond not panicking or hanging, what is accepted must | runs in 5 minutes on one busy core |
|---|---|---|
| `elf` | run, with both passes agreeing with the oracle | 176,000 |
| `traffic` | be written back the same | 121 million |
| `query` | be written and read back the same, and get the oracle's answer | 9.7 million |
| `recording`, with its hashes made good | be listed, replayed and verified, or give an error | 232,000 |
| `messages`, to a peer that both works and coordinates | leave the peer able to settle | 155,000 |
| `frontier` | cross a summary alike before and after it is packed again | 1.0 million |

They found one bug: orders that named an epoch twice made a worker retry for ever. Nodes believe each other once they have proved
who they are, so a false message from a member can still make a false answer.

## Libraries

`make audit` runs `cargo deny`. Licences (permissive ones only), bans and sources pass. **The check for known vulnerabilities has
never been run:** it downloads its database, which the machines used so far cannot reach.
