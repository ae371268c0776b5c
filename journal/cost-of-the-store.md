# What the store costs a query and a rebuild

## The problem

Since [the store has everything before a reply](store-then-reply.md), a quick query's median under half load had grown by 40 to 70 ms, where 25 were allowed.
The full load of tiny queries had fallen by up to 44%, where a fifth was allowed. **Both targets are still missed.**

## The limit

`contrail-bench overload` gives all ten daemons of Ceph two cores. A put of 16 KB costs them about 12 ms of CPU, and so does its deletion, since each is three writes to four copies.
So they can take about 80 rounds a second from all nodes together. Each of three busy nodes has one put under way, and a query waits for one and a half of them. That gives about 55 ms.

We tried ways of writing with a script that only puts and deletes, against the bundled Ceph on two cores, with its data in memory. Each figure is one run of nine seconds.

| writers | least time between puts, ms | deletions at once | a query's wait for the store: median, ms | 99th percentile, ms |
|--:|--:|--:|--:|--:|
| 3 | 0 | 16, as before | 83; 97 | 223; 299 |
| 3 | 0 | **2, as now** | 43 | 77 |
| 3 | 0 | 1 | 47; 45 | 84; 75 |
| 3 | 25, 40, 55 | 1 | 48, 46, 58 | 89, 86, 114 |
| 3 | 40 | 16 | 43 | 210 |
| 3 | 0 | none are deleted | 31 | 52 |
| 1, for the whole cluster | 0 | 1 | 24 | 48 |

- **Spacing the rounds,** which commit `2222a828` proposed, adds nothing once the deletions are gentle, and would slow a store that has cores to spare. It stays out.
- **Ceph's options** gained nothing that we could tell from the noise of a busy machine. A put cost 12.5 ms of CPU as it was, 14.1 without the tracker and the logs in memory, 14.2 with one messenger thread, 12.3 with one thread a shard, and 16.0 with larger caches in `malloc`.
- **One writer for the cluster** is the only form that reaches the target, and barely. It was not built. Audit entries would need a protocol between nodes again, and a frozen writer would delay every node.
- **Overwriting old rounds** would spare the deletions. But a put that comes late could then replace an acknowledged round.

## The real benchmark did not confirm the gain

These are three alternating pairs of `7e6c23d1` and the gentle deletions, with every answer checked, on 32 cores with the store on a disk: `overload tiny --rounds 1 --seconds 5 --instructions 1e9`.

| | 0.3.0 | now |
|---|---|---|
| tiny queries a second at the full load | 733, 821, 739 | 405, 314, 429 |
| their median at half of that load, ms | 21, 20, 22 | 112, 101, 95 |

That is worse than the earlier pairs, which had another host, longer loads and another recording. The old release was slower here too.
We did not time the commit before the change on this host, so **we cannot say whether the change helped or hurt here.** That was a mistake in the plan of the run.
With its data on a disk, on an overloaded machine, the script gave medians of 85 and 90 ms for two deletions at once, against 62 and 105 for sixteen, and 99th percentiles of 171 and 177, against 203 and 712.
So the change stays for its tail. The next measurement should compare it with its parent, and log the time of each put.

Four commits were suspected, and were read for work that they add to a query's path. `87d7841e`, which is before them all, has still not been timed against them on a quiet machine.

| commit | what it adds to a query on a healthy cluster |
|---|---|
| `04b6769d` | Two looks at the node's memory, and one entry in a cache. It calls etcd or the store only for a repeated key, for an unknown query, or after etcd may have restarted. |
| `bbbc8b8d`, `f1881e95` | Nothing. They change how lost queries are entered again. |
| `d6e4111b` | No request. But its deletions now run beside the puts for much of each four seconds, and not in one burst. |

So only the gentle deletions could have moved the median, and the other host and the shorter load remain as likely a cause.
Two alternating pairs under a load of 50 to 70 could not decide it: `87d7841e` answered 66 and 46 a second, and `8a0e7c9e` 56 and 64.

## A storage host that fails

Six clients asked quick queries, on three nodes and the bundled Ceph. Their median was 20 ms.

| the host is | the longest wait, s |
|---|---|
| killed | 0.22, 0.24 |
| frozen | 2.9, 3.1 |

We now know why a put under another name does not get round a frozen host. Every put also writes the bucket's index, which on five hosts is a single placement group with copies on four of them.
So the wait is Ceph's time to mark the host down.

## The rebuild

`scripts/measure-rebuild` fills a cluster, keeps live runs going, and restarts all of etcd. Before the changes below, 2,035 recordings, 35 live graphs and 20,000 queries took 33 s, in one run on a machine with a load of 100.
Nothing was lost or linked again. The folders took 10 s, the queries 16 s, and fixed waits most of the rest. At 16,000 recordings that would be about 100 s, against a target of 60.

Queries now share commits, up to 32 at a time. Two steps of folders overlap, and each folder takes one request less. **None of these gains has been timed, and the full size has not been measured.**
Our attempt uploaded 10,173 recordings in 400 s, and then reached its time limit before the first rebuild. Allow a quarter of an hour for filling the cluster.

## What was not deleted

The plan was one log for all metadata, and 2,000 lines fewer than `7e6c23d1`. The launcher, the catalog, the clients of etcd and the store, and the node's ledger, audit log and tokens had 31,000 lines then, without test files. They have 32,800 now.

| what | state |
|---|---|
| the repairs of etcd's files, the audit mirror, the spool of queries | They had gone already. 170 lines still read what 0.3.0 has left on its disks. |
| the vote on deletions | It stays. It has about 45 lines, and works on any store. A conditional create would need a racing probe of about that size, and a way to tell our own repeated put from a rival's. It would also exclude some stores. |
| revocations and accounts in the ledger | Not moved. 0.3.0 stored them in their present form, so their readers must stay either way. |
| tips and ages in the ledger | Not moved. Each is one object that is overwritten, up to 150 times a second in all, which a log would have to compact away. |
| the reader of etcd's log, 350 lines | It can go once upgrades must pass through this release. |

## The later commits cost nothing that shows

`87d7841e` and `552443cc` then ran the same benchmark in turn, three times each, on one machine. Their full loads were 347, 394 and 385 a second, against 378, 452 and 344. At half load their medians were 86, 74 and 75 ms, against 80, 93 and 80.
So the whole loss against 0.3.0 was already in `87d7841e`.
