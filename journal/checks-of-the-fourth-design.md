# Checks of the fourth design

Somebody who wrote none of the new code tried to make it lose data or answer wrongly. **No row was wrong, and nothing acknowledged was lost.**
A second person repeated the check on the last changes, and read the tests that had changed. The machine was overloaded throughout, and no time here means anything.

## The method

All twelve built-in guests were recorded on fresh seeds, at odd lengths from 1e7 to 6e8 instructions and with odd checkpoints. About 900 random questions covered every policy, both grains, both directions, windows, the state and branches.
The oracle answered most. It is too slow for a backward question under `index`, so the engine of `7e6c23d1` answered 154 narrow questions about dense guests.
The ends of an answer, and the answer of a shorter or clipped length, were derived from those rows by a script that shares no code with the product.

- **On one machine,** the program answered with random cuts, 1 to 5 cores, 700 MiB to 4 GiB, and small caches.
- **On a cluster,** three nodes ran on an etcd and a SeaweedFS that the script started, as an operator would. Clients read whole answers and ranges in all four formats, and hung up and resumed elsewhere.
  They also repeated keys, cancelled, linked, labelled, issued and revoked tokens, and recorded live runs. Each reply was judged as it came, and every status, token, label and printed length again at the end.

## What ran

| code | on one machine: answers | on a cluster: queries, and faults | what it reached |
|---|--:|--:|---|
| `87d7841e` | | 2,155 and 85 | blocks, scouts, answers on demand; etcd emptied, rolled back, and wiped while it ran; damaged graphs and answers |
| `a2de309b` | 942 | | wide reads, also of graphs that `87d7841e` had linked |
| the store's mends, just before they landed | | 1,086 and 25 | rebuilds, and blackouts of nodes and etcd |
| hubs and the ends, just before they landed | 1,323 | 837 and 17 | 59 moves to hubs on one machine, and 7 queries with hubs on the cluster |
| the follower's pipeline, just before it landed | | 1,061 and 20 | only live runs, under a retention of 10 s; 450 questions were clipped |
| `9197a7d6` | 200 | 518 and 34 | 78 links in waves, and linked answers on demand |
| `8a0e7c9e` | 489 | 1,777 and 24 | the scheduling of series, the ends, scouts and 68 links |
| bridges, just before they landed | 330 | | 40 links of 20 to 500 epochs |
| `6e3c2372` | 523 | 1,267 and 31 | the last changes to placement, bridges, hubs, scouts and 15 live runs |
| `4f25164b` | | 879 and 15 | the last change to admission; all of the suite's storms passed there too |
| `e9b7b592` | 424 | | hubs, scouts and 24 links |

The cluster's faults were kills, wiped disks, stops, pauses and killed executors of nodes, pauses and kills of the store's gateway, and eight kinds of loss of etcd.
They reached P1 to P3, P7, P10 to P13, P15, P16, P18, P32, P33, P35, P37, P44, P49, P52, P57, P90 and P111.

Two campaigns of the fault checker on `87d7841e` had 1,198 queries and 15 faults, and no breach. Nine of the simulation's scenarios passed 1,000 fresh seeds each there.
Seven storms, with those of hubs and waves among them, passed 150 each on a build from just before the last two changes to the scheduler.

`--writable` was compared with Linux on 150 random sequences of 600 calls. The calls' successes, the bytes read and the final folders were equal.
Links, shared mappings and a name with a newline and a byte that is not UTF-8 fail openly. A rename whose two paths are both bad can give another error number than Linux.

## What it found

| finding | outcome |
|---|---|
| A stop that cut a download over TLS still announced a clean end. A native server that is killed announces none. | Mended in `1806ad02`. |
| The sample that estimates a large linked answer was cut after 5 s whatever its size. On a busy machine the estimate was then over 2% off, and a test failed. | `d4614126` cuts only the sample of an answer that passes `linked_answer_text`. The cause was read from the code, and the test had passed on a calmer machine. |
| `link` came to default to `table` just as a new test relied on `data`. The tests of deployments relied on it too. | Both name the policy. |
| The scouted storm went from 500 seeds to 750, but two of its floors stayed at 17. | Its 500 seeds had 31 races won by summaries on `87d7841e`, and 17 once the race for orphaned replays was gone. It has those seeds again. 250 seeds of a storm with slow scouts add 36, and the two must have over 27. |
| A forward query about `classifier` under `index` failed as `crashed`. Its logger filled up in every step, and the step's length doubled until it overflowed. | Mended in `e9b7b592`. The command that failed twice then gave the oracle's rows. No test holds this yet. |
| A link of `walker` under `index` was still running after 300 s, half of them after the last fault, on three nodes of one core beside other work. | Open, with no cause known. Alone and without faults it takes about 70 s, as on `87d7841e`. |
| Three links of `walker` and `scatter` failed as `over_budget` in 2 to 4 GiB. | That is a known limit. On one machine `87d7841e` behaved alike in the three cases that were compared. `scatter` under `index` was not among them. |
| `make campaign` no longer noticed an answer on demand that should have been stored. Only the suite did. | It fails again. |

The fault checker now judges answers on demand. They must be exact in every range, and may be lost only with their recording. Its other campaigns still demand that every answer is stored.

## Wrong guesses

We expected more races between a rebuild and ranged reads, since one had just been found. About 90 losses of etcd under such reads showed none.
Two reports of wrong rows under retention were a race in the script's own cache. The stored answer was compared again by hand, and was right.

## Not reached

- `458194fd`, which makes a follower's piece one epoch, and `e9b7b592` on a cluster. `b376cd90`, which changes how a link fetches, came too late for any check.
- Partitions, thin links and full disks, and any of the new code on Ceph. Hubs were seldom chosen at these sizes, and no run was long enough to need a second wave.
- Overload (P6), flows across services, explanations on the new graphs, declared look-ups, `--field`, access and upgrades, beyond the suite's own tests.
- A power cut or a full disk under `--writable`.
- `scripts/plant-bugs` and `scripts/mutate` did not run. Every text that they replace is still in the source.
- The simulation's `steady` on fresh seeds, and its `blocks-storm` on the new code. Both ran out of time, with no verdict.

The new `racing_storm` had a second reader too. The scouted storm keeps its 500 seeds and every check of a promise, and the floor on races won is now 28 in 750 seeds, where it was 18 in 500.

## A third check: format 5, leaks, watches, reruns and gdb

Another person, who wrote none of the code, took what the first two had not reached, and then each later change up to `56e49f98`. **No row was wrong, and nothing acknowledged was lost.**
One count was wrong and one query never ended, and both are mended. The machine was overloaded again, so no promise about time was judged.

### On one machine

| what | compared with | outcome |
|---|---|---|
| 900 answers, with random cuts, cores, scouts, hubs, ends and links. The recordings were of random RV32 programs and of built-in guests, and three releases had made them | the oracle of `dbde7812`, on a recording of its own making. Five dense answers came from the engine of `7e6c23d1`, and 16 about runs of 3e9 instructions from that of `dbde7812` | equal |
| the oracle itself: 80 all-to-all answers of random programs, under every policy and with random declared look-ups | an interpreter that was written from the specification alone | equal |
| 36 folders of three releases, whole, piped or killed, with 158 lost or damaged chunks | the oracle, and what the folder's own release recovers and mends | equal; 35 chunks were mended to the same bytes, and the rest reported |
| `--field` and its counts on 45 live sessions, with pipelining, odd packets and all three framings | the bytes that the client saw | exact with a framing, and never too few without |
| `--writable`: 10,500 calls over 171 runs on a disk that kept filling, 131 of them ended by `SIGKILL` | a model of the acknowledged calls | the host's folder and the guest's view were equal to it |
| `leaks`: 1,900 leaks in 12 recordings, with secrets split anywhere, and over 2,048 of them | the script that made the traffic | the lists were exact, and one count was not |
| `rerun`: 36 reruns of live recordings, with builds that print, sleep, log, answer wrongly, crash, exit or hang | the connections that each change must touch | equal |
| `gdb`: 360 random steps, jumps, breakpoints and watchpoints, in both directions | that interpreter's trace | the moments, registers and memory were equal |

### On a cluster

Three or four nodes ran on three members of etcd and on SeaweedFS. Each had a network namespace and a small disk of its own. Beside kills, pauses and old or empty disks, there were
partitions in one or both directions, thin links, full disks, damaged graphs and answers, and an etcd that was emptied or rolled back. Each run ended with a burst, an outage of the store, and the loss of every node's and member's disk.
The checker noticed all of 21 breaches that were planted in one history.

| code | queries, and faults | what it reached |
|---|--:|---|
| `dbde7812` | 227 and 20 | hubs and the ends under partitions and full disks, while most new queries were refused as busy |
| `7e6c23d1`, upgraded under load to `dbde7812` | 34 and 5 | queries and links that were running at the stop, and then etcd rolled back and emptied |
| `45c431a0` | 74 and 14 | 49 links in short epochs, also through the store |
| `621fbb3b` | 447 and 26 | format 5 beside format 3, code that grows, 86 links and 74 live lengths |
| watches and the catalog's index, just before they landed | 221 and 25 | retention, and 218 leaks under watches |
| `b9de6e02` | 418 and 10 | 105 links, and 314 leaks under watches |
| `56e49f98` | 1,218 and 29 | 165 links, 458 leaks under watches, and 460 answers under retention, in epochs so short that followers need waves |

The watches raised an alert for every leak and for nothing else but one delay, across restarts and kills of their recorders. A webhook that refused a fifth of its requests got them all.
After each of 326 renames, labels and changes of readers, a list through any node showed the change at once.

### What it found

| finding | outcome |
|---|---|
| `leaks` left an output's inputs beyond the first hundred out of its counts of certain and possible leaks. It said 1,011 where there were 1,044. | Mended in `485ab32b`. |
| Under retention a follower's wave joined the series of the run's first start, and gave its planner a layout that began later. With `epoch_instructions` set, a query about an early length then planned no epochs for ever, on an idle cluster. | Mended in `393383c1`, with a test. The same seed then ended every query. Two background links of thousands of tiny epochs were still advancing, and were cancelled by hand. |
| One mutation of `scripts/mutate` named a call that had changed. | Mended in `56e49f98`. |
| A traffic file whose `open` gives no addresses has its framing ignored. The answer is wider and says so, but not why. | Mended later, with `--peer`, which passed over the same connections. |

We first blamed the hang on a rebuild of etcd that had lost a length's start. The catalog was right, and the trace showed the layout moving.

### The tests that changed

Every change to an existing test since `dbde7812` was read. None has a looser limit, and none was removed. Five deserve a note:

- The rate of refusals at half load failed on its six seeds, and now has 48, with the same hundredth. That is a change of seeds after a failure. It is the stronger test, since `87d7841e` passed the six by luck and would fail it. The rate is 0.54%.
- The storm of waves gives its odd seeds spares, and the compiler's tests give half their programs code that grows. So the earlier forms have half as many seeds.
- Two tests that damage a folder in etcd now change the head key too, so that the next request meets the damage.
- A new recording with no lead is now expected to have format 5. So it no longer shows that 0.3.0 can read one, which the changelog says it cannot.
- The new test of the hang first allowed a guessed quarter, and failed. Its bound is now the twelve epochs that a follower links by itself. Without the mend it has over forty.

A cluster's test now waits for idle cores before it begins, which changes no limit, workload or seed.

### Not reached

- `9450e709` and `83ff2477`, which change when a race begins and when a read is booked. The first was only read.
- Any of this on Ceph, the upgrade of the bundled etcd, a full store, and a power cut under `--writable`.
- P6, and flows across services. Another user's right to a flow was only read.
- Watches under retention, with a removed reader or a deleted run. Searches of hundreds of runs, and a node that follows dozens.
- `rerun` and `gdb` on a cluster, or with threads. Nothing showed whether a wide read on the cluster used a bridge.

## A fourth check: five seeds on the bundled Ceph

A tester who wrote none of the code checked the release programs of `6e255ce5`. **No row was wrong, and no acknowledged query, recording, token, label or alert was lost.**
Two small promises broke, and both are in the known issues. No seed was run twice.

### The method

Each seed had one campaign of the fault checker, with `--isolated`: four nodes, three members of etcd and the bundled Ceph, on twelve cores of a busy machine.
The seed drew the faults from a list that favoured kills, pauses, cuts and empty disks. The load lasted five to seven minutes.
Then every node and every member of etcd was killed and lost its disk, and everything was read back again.

A second client ran beside the checker's, and shared no code with it. It wrote down each request and reply, and a separate script judged that record. The script noticed all of twelve breaches that were planted in one history.

| the second client | was compared with |
|---|---|
| asked about four guests under all policies, hung up, resumed elsewhere, read ranges, repeated keys and cancelled | `contrail query --sequential`. The script derived the ends from those rows |
| paid at a live shop that leaks card numbers and writes a ledger under `--writable`, and killed its recorder | a model of the shop's buffer, and the replies that the client had got |
| asked about the shop's newest snapshot, listed its leaks, reran it with and without a fix, and watched it through a webhook that refused a tenth of its requests | that model, and the sequential pass on a download |
| issued and revoked tokens, and changed labels and readers | what had been acknowledged |

Three settings differed from `make campaign`. There was a webhook. `scout_from_instructions` was 4e8 except under `--scouts`, so that short runs tried hubs. Under retention, epochs had 5e6 instructions.

### What ran

| load, and seed | faults | queries: the checker's, and the second client's | CPU that the host stole: mean, and worst |
|---|---|--:|--:|
| scouts, 862272 | 4: a node isolated, and one restarted; etcd emptied; two storage hosts destroyed | 2,105 and 381 | 19% and 32% |
| retention, 475932 | 18: nodes killed (2), paused (3), cut off (4) and emptied (2); etcd emptied (2), without a quorum, and its leader paused; a storage host isolated; graphs deleted; a blackout | 2,192 and 356 | 0% and 1% |
| blocks, 187355 | 3: a node paused, one killed and one cut off | 2,650 and 125 | 8% and 39% |
| on demand, 359336 | 16: nodes killed (2), paused (2), cut off (3), emptied (2) and without power; etcd emptied (2) and rolled back, each with a node; its leader killed; a storage host isolated; graphs deleted | 2,336 and 429 | 3% and 14% |
| summaries, 610205 | 13: nodes killed, paused (2), cut off (2) and emptied (2); etcd emptied, rolled back, and its leader killed; a storage host emptied; graphs truncated; a blackout | 2,615 and 333 | 15% and 52% |

Two seeds had few faults, since the checker waits for a refill or a link before it strikes again. So the last two seeds aimed no fault at a link.
Of the checker's 11,898 queries, 8,014 were tiny. The checker reported no breach.

Of the second client's 1,624 queries, 215 were answered with hubs, and 409 asked for the ends. Between them the two clients had 157 answers by scouts, 96 by blocks and 93 on demand.
The second client's 35 links all ended, seven of them under a new coordinator. Its 136 lists of leaks and 62 reruns were exact. The watches raised an alert for each of 1,408 leaks, and for no other flow.
The ledger had all 11,738 payments, across nine kills of the recorder.

### What it found

| finding | cause |
|---|---|
| **P231 broke.** Once etcd had been emptied, 41 expired IDs gave 404 `unknown_recording`, where 410 `length_expired` is promised. 23 of them had given 410 just before. | Only etcd has the list of expired IDs, and a rebuild does without it by design. The fourth design did not change this promise. Nothing that should be kept was missing, and P111 held. |
| **P46's "about a second" broke once.** A killed recorder lost 2.3 s, where the script allowed 2 s. The other eight kills kept that limit, and no kill on another seed lost a whole second. | Not found. The host stole 18% of the CPU at that moment, and the load was over 200. |
| Under `--blocks`, two queries outlasted the second client's patience of 240 s. They took 284 and 356 s, and were exact. | Both were `bulk` queries about SQLite under `index`, on a full cluster that lost one node after another. That is a known issue. The host stole up to 39%. |
| After two storage hosts were destroyed, no upload was acknowledged for 167 s. | Uploads wait for the third copies, as the operator's guide says. The host stole about a fifth. |

### The promises

"Held" means that the record put the promise to the test, and showed no breach. Few promises were tested in every clause.

| | promises |
|---|---|
| held | exact and final answers: P1, P5, P11, P12, P15, P16, P31, P241. Saved queries: P2, P3, P7, P13, P14, P28. Faults: P8 to P10, P52, P53, P55, P57, P90, P300. Answers on demand: P32, P33. Graphs: P35 to P37, P100. Recordings: P4, P44, P45, P48, P49, P110, P111. Explanations and searches: P59, P60. Reruns and watches: P330, P340 |
| held in the one part that was tried | P17 (an answer outlasts etcd), P21 (a node without the store), P27 (every error but the 404 above), P29 (a cancel ends the query), P64 and P65 (a refusal after 2 s), P70 (one user's queries are in the log), P75, P221 (written files), P225 (SIGTERM), P226, P229, P248 (every method gives the same answer) |
| broke | P46 and P231, as above |
| not judged | the promises about time: P6, P20, P22, P23. After a node's kill, a query's epochs were seen to move within 1.8 to 11.3 s. That measure includes polling and queues, so it neither shows nor refutes P20's 3 s |
| not reached | all others. Among them are overload, budgets, a full store, too few storage hosts (P41), damaged answers (P18), flows across services, upgrades, sign-on, hostile clients, gdb, the page, and one machine |

No link needed a second wave, and nothing showed whether a live linker gave its backlog to waves. Full disks, slow machines and the strikes on claims were not drawn in time.

### What the fault checker misses

- It has no watches, leaks, reruns or written files. Its own questions had hubs only five times, all under `--scouts`.
- It accepts `unknown_recording` for any expired snapshot, so it cannot see the breach of P231.
- It prints what a takeover and a reassignment cost, but sets no limit on them.
- It excuses any failed query that met a fault of several machines. The second client excused none, and none failed.
- One complete read in any audit satisfies it, so a later audit need not get the answer again. The second client demanded that of both audits.
