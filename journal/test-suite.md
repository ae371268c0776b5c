# A test suite that passes every time, within its quarter of an hour

## The problem

`.ci/run` took well over 15 minutes, and then failed on one test. Cargo stops at the first program that fails, so the later ones had not run at all.

## Time

Cargo ran 67 test programs one after another, and each took as long as its longest test. Most of the long ones wait for Ceph or for a lease, and use little CPU.

| option | |
|---|---|
| Merge the programs | It saves some linking, but only within a crate. A failure in one crate still hides the rest. |
| A script that runs the programs side by side | Each has a thread for each core, so nothing bounds how many tests or clusters run at once. |
| cargo-nextest | One queue for all tests, with a bound on clusters, the longest first, and an end to a test that hangs. Its binary comes with the Python tools. |

We chose cargo-nextest. At a load of 150 on 32 cores, the 524 tests took 5,900 s between them, and 630 s when ten ran at a time. They use about an hour of CPU.
The longest is the fault campaign, at four to six minutes. The page's and Python's tests take under three minutes, and run beside the rest.

The engine's tests also spent minutes in `malloc_trim`, which followed every task. Their executors are threads of one process, so only a real executor now calls it.

## What the flaky tests were

| test | cause | whose fault |
|---|---|---|
| old queries expire | It waited for one object in the store. Since traces lie beside answers, that held only between two writes. | the test's |
| the same, once it named the objects | The reaper left the trace of every small query for ever. | the system's |
| certificates are rotated | A second copy of a recording was dropped in the middle of its own request, which then said `unknown_upload`. | the system's |
| the fault campaign | It expected a graph to answer questions about the state, which always replay. | the checker's |
| a deaf coordinator | Not found. But the test passed with the takeover removed, since a coordinator without the store lets go by itself. | the test's |

## Wrong guesses

- That the retention of 3 s ran out before a slow poll. It could have, so the test now looks first and shortens the retention afterwards.
- That the old test of the deaf coordinator hung once the coordinator kept its fourth attempt. Forced into that state, it passed twice of twice.

## Too many clusters at once

The runner counted a cluster's thirty processes as one thread, and ran twelve clusters beside twenty other tests. On 32 cores the load reached nearly 500, in a run that passed as in one that failed.
Of the last five runs, three failed, each in other tests. That starvation showed real faults, which were mended with the runner as it was:
[a herd of vouchers](many-nodes.md#a-herd-of-vouchers), [starved followers](followers.md), and [etcd's lead going round](slow-machines.md).

After that the same code passed once. The next run failed three tests, and was stopped after 1,313 of 1,469:

| test | what happened |
|---|---|
| `a_catalog_that_is_larger_than_one_reply_of_etcd_is_still_listed` | No member of etcd answered a read in 5 s. The test has no fault. |
| `every_guest_while_nodes_are_killed` | An upload waited 25 s for the store, which the test never harms. The monitors had marked four of five live daemons down, and one out. Three stayed down for 27 to 46 s. |
| `no_upload_is_acknowledged_while_its_third_copies_are_only_planned` | With two daemons killed, a third was marked down after 2.3 s of silence. It crashed 0.4 s after it learnt so. The test restarts nothing, so the store stayed down. |

For a while each of the catalog's tests counted as two threads. The last two failures are faults of the product.

Our first answer was to run eight clusters at once (`a0f2070d`), and then to keep the former load as a profile (`f87681cb`). Two readers objected that this only hides the faults, so **twelve still run at once.**

- **The false alarms** come from our own `osd_heartbeat_grace = 2`. A longer grace would make every read wait longer for a frozen daemon, and Ceph's adaptation learns only from alarms that have happened. Neither was tried.
  Now three hosts must report a daemon, where two had to. Writes need three daemons, so an alarm that fewer can raise never helps. `one_of_the_last_three_storage_daemons_is_not_marked_down_for_a_stall` failed before that.
  The price is that a daemon which is cut off from just two peers stays up, and that the third report may come up to a second later. Neither was measured. Reports that arrive together may still take several daemons down.
- **The crash is not mended.** It is `ceph_assert(e.version > info.last_update)` in Ceph 16.2.15, below `ReplicatedBackend::do_repop`: a replica got a write that was no newer than its own log. One search found no report of it.
  Its likely trigger was a false alarm among the last three daemons, and marking two lost ones out after 2 s may add to it. That store was deleted with its test, so its objects were not checked.
  `nothing_acknowledged_is_lost_when_live_storage_daemons_stall_in_turns` did not reproduce it: with two reporters, 17 runs read every object back, and one more was stopped for time.

## Hunting with a third of the cores

The suite then failed once more, in the page. Runs on a quiet machine find about one such fault in twenty minutes, so we ran it beside compilers that left it a third to a half of the cores. That run took 33 minutes, and failed ten tests.

| test | cause | whose fault, and the mend |
|---|---|---|
| running queries show their graph | It stalled the store to keep a query at work. After 5.3 s of that, a linked query rightly turns to warm summaries, so a slow browser never saw it read its graph. With 70 busy loops on its five cores it failed at the first try. | The test's. It now asks a question that takes minutes. Our first such guest took 2.4 core-seconds, since equal unions are remembered. |
| a click on a byte | A reply moved the button between the press and the release, so the click was lost. With presses of 0.7 s and replies delayed by up to 0.6 s, 20 of 65 tests failed. | The page's. A pressed control now holds the pointer, and Download no longer appears late. Of the 43 tests that were run again like that, 12 failed without it and none with it. |
| five uploads | The store was away for longer than the client's minute. | The system's. [The store is more patient](crowded-store.md), and one upload of the next run still failed. An upload that has begun now waits five minutes. |
| a large catalog is listed (from the earlier run) | By reading: a page of 48 MB takes over 250 ms, so it is asked for again every 100 ms, and the copies slow each other. | The system's. Pages are sized to 2 MB. The catalog's tests count as one thread again. |
| passes give up before they pass the memory | The front was late, and [the executor's own brake](bugs/s323-paused-front-enforces-no-limit.md) looked only every 10 ms. | The system's. |
| a removed reader stays out | A node rebuilt the catalog before the test had taken the store away, and so said 403 for 503. | The test's. The store now goes first. |
| a followed graph is mended | By inference: the query waited for the graph to be made again. | The test's. |
| a run whose start has expired | Its first length had not expired after 200 s of constant saves. By reading: the cleaner takes lengths out one by one, and tries again whenever a save comes between. | Not mended in the system. The test now makes few lengths, and counts the cleaner's rounds and not seconds, so it no longer shows this. |

A later run at the usual load failed the fault campaign with `RecordingSaved`. The history showed that the audit had never asked for those chunks: a recorder and then its spool had acknowledged one length,
and the second entry, with no new chunks, replaced the first in the audit's list. The audit now reads the chunks of both.

The next run passed, and in the one after it librados aborted a supervisor on `ceph_assert(exists(osd))`. By reading, a question to a trial's daemon was waiting for maps in which that daemon both joined and was purged.
A trial's daemon now stays in the map for 6 s after it is marked down, and a question waits for 3. The abort was not reproduced, so no test shows that this cures it.

**A wrong guess:** etcd was the suite's largest user of CPU, with 120 threads waiting to run, so we tried it with fewer. One catalog test took 100 core-seconds with Go's 32 threads, 105 with four and 98 with two, and was no quicker.

## Hunting by reading, and with stalls

About half of all runs still failed, nearly always in a test that had not failed before. So we read the tests for what they assume, and ran them while their own processes were frozen at random for up to 4 s.

**A wrong guess:** that the suite stalls processes for seconds. In one ordinary run a probe woke 0.09 s late at worst, an `fsync` took up to 0.33 s, and 20 ms of CPU took up to 0.57 s. Everything is slow, and little stands still.

These were the system's faults.

| test | cause | how it was shown |
|---|---|---|
| the page leaves a frozen node | It waited for ever if the other node failed its first check, or if both connections led to the frozen one. Checks now end, and are repeated. The log of the run that failed was lost, so we do not know which it met. | A new test of each fails on the old code. |
| any of the page's on a cluster | It gave up after 4 s of 503s, where other clients wait for a minute. | The same. |
| the command line signs on | `logout` failed if its own request found the session ended. | It failed once under stalls. The mend has no test. |
| passes give up before they pass the memory | [Two causes](bugs/s323-paused-front-enforces-no-limit.md), and the brake was neither. | It failed in an ordinary run, and its query in 9 runs of 98. |
| stores that will not open | [librados's map was out of date](crowded-store.md). The pause of 6 s had not covered that. | A new test aborts without the mend, with the same stack. |
| uploads; `cluster ceph` | An upload had only a minute to begin, and the command gave the monitors 3 s. | Once each, by hand. |
| those that kill the monitors | The upkeep's timeouts added up during a stop. | One stop took 13 s of its 20. The cause is by reading. |
| the catalog's, etcd's and the recorder's | [Six faults](slow-etcd-and-the-catalog.md), among them the cleaner that constant saves starved. `retention.rs` keeps its few lengths, and a test of the catalog now has the saves. | By reading. New tests of three failed on the old code. |
| links, answers and a full store | A job's ending that etcd got twice was not cleaned up. A link behind a query gave up on a 503. Expiry waited for an absent store. A query's trace displaced its own answer. A new node took a slow etcd for a store with room. | By reading. Only the first has a test. |

Many tests also assumed that no request gets a 503 or is sent twice, that a job is still running at the next look, or that set-up meets no election. Most of that was found by reading, and never seen.
[Their second reading](checks-of-the-third-design.md) says which replacements are looser.

The page's tests passed 219 runs with the browser slowed up to twelve times and replies delayed at random.

**Seen only under far worse starvation, and not mended:** a fault campaign that stops serving, a link that begins its later stages again with each lost lease, and the incident benchmark losing six coordinators.
**By reading, and not mended:** two tests that count on work reaching two workers, one that counts two lines of Ceph's log, and any that calls etcd directly while that is silent for 5 s.

## The clusters run after the other tests

Two more runs each failed one test of 1,846, at a load near 500. In one the store marked live daemons down. In the other a follower's successor took 21.9 s, against 20, while uploads stood still for up to 34 s with no fault on the store.
Both began beside the tests of the engine and the simulation, of which each has a thread for every core.

The earlier objection to a lighter load was that it hides such faults. They now have tests that starve one cluster on purpose: `cluster_queries/starvation.rs` for the nodes and etcd, and the launcher's `store/starved.rs` for Ceph.

| option | |
|---|---|
| Fewer clusters at once | The clusters' tests take 13,000 s between them, so at twelve they already decide how long the suite takes. And the busy threads are not theirs. |
| A lower priority for the other tests | The engine's tests watch their executors too, and would be the starved ones. |
| The other tests first | Twelve clusters still share the machine with each other, the page's tests and Python's. |

We chose the last. No test's limit or seed has changed, and the load still reaches 300.
The second reader objects that no test takes the CPU from Ceph itself, so uploads that stand still on a starved store would now be seen less often.

## Lighter clusters, and a run whose parts overlap

With 1,892 tests the run took about 24 minutes, and kept no test's time. It linted, built, ran the tests with no cluster, and then ran those with one, twelve at once.
All figures below were taken on eight cores of a machine whose load was between 10 and 150, so the wall times are high. The CPU times include the daemons.

| what | wall | CPU |
|---|---|---|
| A test that asks one small query, on Ceph (load 11) | 11.0 s | 13.9 s |
| The same test on SeaweedFS (load 80) | 6.6 s | 4.0 s |
| A catalog test with three members of etcd, the quickest of five | 1.6 s | 1.1 s |
| All 168 tests of `cluster_queries`, of which 8 ran Ceph | 3,350 s | 2,480 s |
| 31 of the launcher's 124 cluster tests, every fourth | 830 s | 540 s |
| 48 tests of `one_machine`, every fifth | 210 s | 220 s |
| 82 tests of the page | 260 s | 120 s, without its cluster |

In whole runs, the cluster tests had averaged 44 s. Those of `cluster_queries` now average 20 s, and their median is 13 s.

### The store

| option | |
|---|---|
| A Ceph with one monitor and one storage daemon | The supervisors demand three copies throughout, so the product would need a mode for tests. Not tried. |
| One Ceph that all tests share | Each test must be able to freeze its own gateways, and one false alarm would fail many tests. Not tried. |
| An S3 server of our own, or the crate `s3s-fs` | The first would share our own misreadings of S3. The second calls itself experimental, and would lengthen the build. Not tried. |
| SeaweedFS | It was already installed for `stores.rs`. It starts in 2.3 s, with 0.35 s of CPU, and its gateways are processes of their own. |

We chose SeaweedFS. Each cluster has its own, and the two gateways keep their names, addresses and certificates, so no test's body changed. All 168 tests passed at their first run.
`weed server` cannot be used: its parts talk through sockets in `/tmp` that are named only by their ports, so two clusters would share them. Its three parts run as three processes.

The price is that nodes on SeaweedFS take its durability as vouched for, and do not ask the monitors to confirm copies. The campaigns, the benchmarks' tests, `cluster_recordings`, `operating`, the page's and Python's tests, and
the tests that starve a cluster, kill nodes during uploads, fill the store, rotate certificates or restore a backup still run Ceph. `CONTRAIL_TEST_ON_CEPH=1` runs it everywhere.

**A wrong guess:** that one member of etcd would be a second gain. Three members cost about one second of CPU, so all tests keep them, and their elections.

### The order

Once the clusters were cheap, the sum of CPU time set the length of the run, and so no core may idle.

- **The linters run beside the build**, in a target folder of their own, since Cargo locks its folder.
- **Three lanes of tests run at once.** The last attempt to mix them failed because tests with a thread for each core starved the clusters. Now the tests that never read a clock get only idle time.
  The other tests without a cluster are kept to half of the cores, which also halves their threads, and have a niceness of 5. The clusters may use every core.
- **Three limits replace the one of twelve:** 13 clusters with Ceph, among which a campaign or a benchmark counts twice, 9 light ones, and 4 that have only etcd or only monitors. By the times above, each group needs six to eight minutes.
- **CI builds without line tables.** That saves a tenth: the catalog's crate took 69 s of CPU against 77, and the benchmarks' took 126 against 141.
  `opt-level = 1` saved another 12 to 13%, and was not taken, since the tests would then time slower code. Without any optimization the node, the command and their tests build several times faster, but the tests of timing and of huge answers need it.

### The three lanes failed their first whole run

It took 1,056 s, beside one other test cluster, with the load near 900 and no core idle. Eight tests failed, and three of those only because of the load: Ceph's gateways stalled for over a minute,
a worker was left out of a query, and an executor's memory was measured too late. **Priorities were a wrong guess.** A quarter of all time went to the kernel, and the clusters starved though the other lanes had
a lower priority. The lanes took 809, 787 and 758 s, for 7,500, 2,600 and 3,500 s of CPU. So the clusters again run after all other tests. The linters still run beside the build.

The next run, alone on the machine, took 1,218 s: 338 for the build, 306 for the tests without a cluster, and 560 for the clusters. `every_guest_while_nodes_are_killed` failed again. In the first two minutes, five campaigns and
sixteen other clusters ran at once, and its storage daemons needed over 3 s for a heartbeat. Alone it passes in 69 s, on four cores. A read now waits for a write to the store, so a store that is starved for a minute fails
a command that it used to spare. The limits went from 13, 9 and 4 clusters to 10, 6 and 3, and the heaviest tests count for more. **The target of 15 minutes is missed.**

### A run on a starved host

A run of `dbde7812` did not end in 90 minutes. The virtual machine's host took much of its time, so the part before the clusters took about 27 minutes in place of 11. The fixed limits then ran as many clusters as ever, at a load of 400.
A read of etcd took 100 to 250 ms, campaigns failed before their first fault, and about a quarter of the cluster tests ended in an hour. On the same machine, later and ten at a time, 414 of those 415 tests passed.

| option | |
|---|---|
| Lower limits | They would slow every run, and some host is slower still. |
| Longer time limits in the tests | Those are the promises. |
| The kernel's figure for CPU pressure | It is a mean over ten seconds, and a test begins every second. |
| **Begin a test only while 15% of the cores are idle** | Chosen, as `scripts/when-cores-are-idle`. Stolen time does not count as idle. Two tests may always run. |

On a quiet host the clusters then took 789 s, and all 417 tests passed. In a second run the host took 30 to 40% of the time, and **the rule held little back:** threads queued on the stolen cores while others stood idle,
so sixteen tests ran at a load of 350. The first 143 took 2.7 times as long as usual, and none failed. For four minutes we let each stolen second cancel half a second of idle time.
The load fell to 200, but the next 31 tests took 3.7 times as long, which leaves too little of the 90 minutes. We did not keep that. **A host that is slower still can fail the run again,** and only less work would mend that.

A cluster's load also shows only seconds after its start, so about ten tests begin before the first is held back.

### A second run on a starved host

The next run did not end in 90 minutes either. It reached 263 of 417 cluster tests, and two campaigns failed on their time limits. An idle cluster costs CPU for as long as it lives, so once the host gives fewer cores than the clusters idle on, nothing ends.

| option | |
|---|---|
| Keep the clusters' files in memory | At 25% steal an `fsync` took 4 ms, which is only four times a wake-up. And nodes treat summaries on a `tmpfs` differently, so the tests would miss the usual path. Not tried. |
| **Keep the build from one job to the next** | Chosen, as `.ci/run-in`. The build is 8,300 of the run's 28,000 core-seconds. A machine that has never run it builds everything. |
| **Run fewer clusters the more the host steals** | Chosen, as `scripts/pace-tests`, which replaces the wait for idle cores. That looked at half a second, and soon found a lucky one. The new rule looks at 30 s, and goes from 19 places down to 7. |
| **Run half as many of the other tests at once** | Chosen. They reached a load of 150, at which the catalog's tests meet a slow etcd. |

Held to seven places, beside other work that kept the cores 85% busy, all 417 cluster tests passed in 2,427 s. For the first 17 minutes of that, the old rule for idle cores held them to two places, so seven are now always given.
With all these changes, `1050f1ad` passed in 2,342 s, though the host stole 50 to 70% of the busy time during the last 13 minutes. The clusters took 1,318 s. The other tests took 584 s, where they had taken 355 to 390.

Of the two whole runs before the last, one passed in 2,124 s with up to 48% stolen, and the other failed two tests:

| test | cause | mend |
|---|---|---|
| a coordinator whose lease has lapsed goes on | The query ended just after its node woke, and one failed try to write its key again made it begin anew. By reading, a lease that was being granted during the pause looked new. | The system's: the end now tries for 4 s. Our first guess was a race with the periodic check, which a second reader showed to be impossible. The failure was not reproduced. |
| a rebuild reads three objects of each recording | It counted 33 reads for 31, and passed 24 repeats. **The cause is unknown.** | The test now counts on a copy of the store, with one member of etcd, and names what was read. A second reader found it as strict, though it no longer has three members. |

### Faults that land by luck

`until_a_fault_strikes` repeats a trial whose fault came after the query's end, and checks the answer of every trial. A pause point would have to hold a replay inside an executor. The scheduler rightly moves a replay that stands still,
and so the test could no longer tell that its own fault had moved the work. The retries stay. In one run of each of the six tests that use them, no trial missed.

The long sleeps stay too. Each shows that something does not happen for a time, such as the 33 s for which a download may pause, so there is no event to wait for.

## Tests that went with the fourth design

Of the 2,015 tests' names at `7e6c23d1`, 75 are gone: 74 of Rust, one of the page, and none of Python. There are now 2,238. A model that wrote none of the changes traced each name to the commit that removed it.

| commits | tests | what became of them |
|---|--:|---|
| `c9f24c29`, `cbe846cb` | 22 | They went with etcd's backups and the repairs of its files (P57). `cluster/disposable.rs` and tests of restoring old backups took their place. |
| `10ea5b0b`, `ae702d16` | 13 | They went with the nodes' disk spools and with serving while the store is away (P322), or were rewritten for the metadata log. |
| `17c8c0bc`, `9f443411`, `d543a7c6` | 10 | They tested guesses about `--field`, peers and silent runs. Tests of the rules that do not guess replaced them. |
| `601415ff` | 5 | They were rewritten for blocking writes and stops as on Linux (P222). |
| `925fb712` | 5 | They went with the support for nodes of earlier releases (P58). |
| `967a392b`, `2d4aa068`, `dd82c736`, `fe141ca0` | 9 | They were rewritten for the new behaviour of fresh snapshots, the clock and rot (P80), which each commit explains. |
| eight others | 11 | They were renamed, or have a counterpart in the new code. |

Two went with no reason of their own:

- `an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds` was the only test of **P70's five seconds.** It has been written again, for the entries whose responses do not wait for the store.
- `an_etcd_that_goes_back_to_before_the_ledger_began_gets_its_entries` has no counterpart. Other rollbacks, and an emptied etcd, are still tested.

No other promise was found to have lost its only test. This check compared names and read commits, and did not compare the assertions of the tests that kept their names.
