# The store has everything before anybody is told

## The problem

In 0.3.0 a query was acknowledged once etcd and its node's disk had it, and the ledger copied it to the store within two seconds. That lost data in three ways, and we reproduced the first two.

- One flipped bit in one member of etcd hid a token. The ledger still had the token, and **deleted it 44 s later**, because its pruning took every key that etcd lacked for expired. A rebuild did not help, since it skipped each round that had a receipt in etcd.
- With the gateways down, a query and a pending revocation were lost when etcd went back and their node lost its disk.
- A user whose entries filled a fiftieth of the store had further ones dropped in silence.

The audit log had a protocol of its own, with a spool on the disk and a mirror in etcd.

## When an entry may go

| option | verdict |
|---|---|
| etcd lacks the key, and the entry is older than the retention by the wall clock | Queries also expire by count. A flood would keep a week of entries. |
| The same, or older than the oldest of the `queries_kept` newest | Expiry is fair between users, so an old query of a quiet user is rightly kept beside a flood. If etcd lost that one, the rule would delete its last copy. |
| **The node that expires a query stores a tombstone first** | Chosen. Compaction then never asks etcd, and receipts and the guess at a horizon are gone. It costs one put for 500 expiries. |

An expiry now needs the store. That is harmless, since no query is accepted without it. The answer's parts are deleted before the tombstone is written, so expiry still makes room in a full store.

Two nodes may compact at once. Our first sketch kept the oldest of two equal copies, so that old objects would stay untouched. On paper it lost data: one node moves an entry to a new object, while the other drops that new copy because the old one exists.
So an entry only moves to a later name, and the latest copy counts. That also makes a listing in the order of names safe during a compaction.

We checked the other deletions. An answer's folder without a query goes only after a whole retention, and the ledger brings the query back long before that. Kept steps go when their flow ends, and a recording's folder needs a tombstone in the store. Graphs are caches.

## Showing only what is stored

A node can die between its commit and its put, and etcd then has a query or an end that the store lacks.

| option | verdict |
|---|---|
| A key in etcd for each change that is not stored yet | Two more writes for each quick query, which has four. Not built. |
| **A node stores again whatever it shows and has not stored itself** | Chosen. It costs etcd no write. A node's first look at a page of queries costs a read for each, and one put. |

A mark for each round would let every node notice a rollback at once. It would double the puts, and add some 50 keys a second to etcd for each busy node, so only tokens wait for a mark.
A query that etcd loses within seconds of its reply, in a way that nothing else reveals, is therefore unknown until the first node has compared it with etcd. That takes up to about eight seconds, and nothing is lost.

We had expected a small change to the tests. But a dozen of them paused the gateways to keep a query running, which now refuses the query. They use a proxy that holds back only `answers/`.
We also nearly broke `token revoke` without the store: it first lists the tokens, which is an audited read. That list now waits for its entry for a second at most.

## What it costs

**These are rough figures from a busy machine:** single runs at a load of 60 to 100 on 32 cores, with two nodes, etcd and the bundled Ceph all on the same 14 cores.

| | 0.3.0 | now | budget |
|---|--:|--:|---|
| a quick query's median, one client, in two runs | 8 ms; 7 ms | 28 to 36 ms; 14 to 15 ms | at most 25 ms more: met in three of four samples |
| tiny queries a second, 24 clients that each wait for their reply | 1,190 | 285 to 365 | |
| the same with 48 clients | 1,595 | 869 | |
| the same with 128 clients, which is the full load | 1,634 | 977 | at most a fifth less: **missed** |
| CPU for each query at the full load: nodes, etcd, store | 2.4, 1.4, 0.4 ms | 2.9, 1.7, 3.1 ms | |
| the longest wait when a storage host is killed | | 0.28 s | |
| the longest wait when one is frozen | | 3.4 s | |
| entering 20,001 queries into an etcd that lacks them, from 14 objects | | 41 s | 60 s for the whole rebuild |

**The full load falls by two fifths here, because the store shares the cores.** A busy node makes rounds as fast as the store takes them, and each put and its later deletion cost Ceph CPU however small the round is.
That came to about one and a half cores for each busy node. A store on its own machines was not measured.
Spacing a busy node's rounds, say by 2 ms for each line of the last and up to 75 ms, should cut most of that cost, and would add to the latency under load. We have no measurement of it, so it is not in. Commit `2222a828` has that, and enters lost queries in groups; it has never been run.

We had hoped that repeating a put under another name would hide a frozen storage host. In this one trial it did not: a plain put had taken 3.1 s in an earlier one. We did not find out why. Most names probably share some daemon with the frozen host.

Most of the 41 s is probably etcd's, since each query is entered by a read and a transaction of its own.

## Tests that are gone

| test | why |
|---|---|
| `quick_queries_expire_while_the_store_is_away` | An expiry now needs its tombstone in the store. No query is accepted without the store, so etcd cannot grow meanwhile. |
| `a_reader_needs_no_store_while_etcd_has_lost_nothing` | P322 now promises the opposite: `a_reader_gets_nothing_while_the_store_is_away_and_all_once_it_is_back`. |
| `thousands_of_reads_without_the_store_cost_etcd_few_commits_and_hide_no_later_read` | There are no such reads. `without_the_store_nothing_tells_of_a_recording_but_tokens_can_be_revoked` replaces it. |
| `a_read_that_waits_for_its_entry_is_sent_elsewhere_once_the_node_has_lost_etcd` | No entry waits for etcd. A test in `half_alive.rs` still checks that such a node sends its clients elsewhere. |
| `an_entry_that_just_misses_a_round_is_in_the_store_within_five_seconds` | An entry is in the store before its reply. |
| `a_node_that_is_killed_stores_its_entries_when_it_is_back`, `uploads_refusals_and_counts_stay_in_the_log_when_their_machine_is_destroyed`, `an_error_that_tells_of_a_recording_stays_in_the_log_when_its_machine_is_destroyed` | They became `uploads_refusals_and_repeats_stay_in_the_log_when_their_machine_is_destroyed`. It demands exact counts while the node lives, but only a count between 1 and the true number after its loss. |
| `a_spool_that_was_stored_adds_nothing_and_a_damaged_one_loses_only_its_damaged_line`, `a_query_that_never_reached_the_store_comes_back_from_its_nodes_disk` | Nodes no longer write those files. `what_an_earlier_release_has_left_on_its_disk_and_in_etcd_reaches_the_store_once` covers the old ones. |
| `a_quick_query_is_one_commit_with_its_audit_entry_and_stores_nothing` | It became `a_quick_query_is_one_commit_and_one_put_with_its_audit_entry`. |
| `an_expired_query_stays_gone_and_a_round_goes_with_its_last_query` | It became `an_expired_query_stays_gone_and_leaves_the_store`, which counts the records after a compaction, since there are no receipts. |
| `a_users_entries_take_only_a_share_of_the_store` | It became `a_user_whose_entries_fill_their_share_of_the_store_is_refused_until_they_expire`, with the same bound. |

## Timed alternately

Three pairs of `7e6c23d1` and `1d71ce52`, on 32 cores whose host was at times contended. Every answer was checked.

| | before | after |
|---|---|---|
| a quick query's median, ms (`contrail-bench linked`, 1e8 instructions) | 36, 34, 29 | 37, 36, 55 |
| tiny queries a second at the full load (`contrail-bench overload tiny`) | 979, 937, 1,390 | 777, 769, 782 |
| their median at half of that load, ms | 16, 26, 19 | 79, 66, 89 |

So the full load falls by 21, 18 and 44%, and the quietest run of the old version gave the last figure. Under load the median grows by 40 to 70 ms. Both miss their targets.
