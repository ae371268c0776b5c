# Testing the store as the only source of truth

A model that had not written the code tested [store, then reply](../../store-then-reply.md) and [the discarding of etcd](../../discarding-etcd.md). No person has reviewed this.
The aim was to lose something acknowledged, to revive a token or a reader, or to get a wrong answer.

## The promises

| about | promises |
|---|---|
| queries | A query with an ID is saved and ends (P2, P3). Its answer is exact (P1), and its end is final (P11, P12). One key makes one query (P13). It is kept for its time (P17). |
| recordings | Lengths, names, labels, holds and readers outlast the catalog (P44, P49). A deleted one stays so (P48). Nothing expires under a hold or a running query, or by a clock (P50, P111). |
| access | A token lasts, and a revoked one never works again (P57, P65). Every read is audited (P70). |
| etcd | Nothing is answered from one that has lost data (P90). Keys of other programs stay (P83). The cluster resumes with no operator (P52, P53). |

## What was wrong

Each has a test, which failed before its fix. Most were found by reading, since they need a pause of the right length at the right step.

| bug | how it showed | fix |
|---|---|---|
| A rebuild went on without up to two unreadable objects of the ledger. Compaction makes one object of a small ledger, so the cluster could come back with no token and no query. | reading | It waits, and names the object. It also lists twice, since a listing is no snapshot. |
| A paused node stored a submission after a rebuild had read the ledger. The client's retry had made another query, and the next rebuild gave the key to the first. | reading, and twice in 1,244 queries of the first run below | A record has the era in which it was first saved. Of two with one key, the earlier era's is void. |
| A cancellation that was stored late in the same way turned a done query into a cancelled one, since the earlier end won. | reading | The later era's end wins. No end is shown unless etcd is still in its era after the put. |
| A quick rebuild could read the ledger before a put that a node then acknowledged, by its last look at the lost etcd. | reading | The ledger is read only once such a look is out of date. That adds up to 1.5 s to a small rebuild. |
| A repeat that was held up until a rebuild had entered the recording, but not its key, made a second query. | reading | A new job's commit holds only in the era that its node believed. |
| A node that restored tokens slowly, and found the rebuild over, revoked valid ones for good. It took only an older revocation by the same administrator. | reading | It checks that etcd still lacks the token. |
| A host whose clock was months ahead deleted tokens and revocations from the store. With the revocation alone gone, the next restart revived its token. | reading | Both go by the earlier of the host's clock and the store's. |
| A cleaner that woke during a rebuild expired a length under a running query, whose pin was not back yet. | reading | Its changes hold only in its era. |
| The horizon of marks moved back when the oldest mark was one that had been spared. A late mark then emptied a sound etcd. | the script with the frozen gateway, which had not been run on this code | The horizon only rises. |
| The oldest claim on a recording went by etcd's revisions, so each restart could show another name and owner. | comparing views across a rebuild | Claims go by their time of upload. Those of one second can still change places. |
| A coordinator whose work ended while it was regaining its lapsed key lost the query, and ran it again. This one is in 0.3.0 too. | a fault test failed in 2 of 55 runs under load | It remembers the lease of the interrupted write. |

For the late entries we first thought of having a node drop what it has not stored once the era changes. That cannot stop a put that is already on its way.
We also tried on paper to give the key to the later query and keep both, which leaves a query in the list that nobody was told of.

The rule that voids the earlier query has a price. If a damaged etcd loses a query's key in silence, in a later era, and the client then repeats that old request, the first query is dropped for the second.

## The runs

All were on one busy machine, with the bundled etcd and Ceph. The program with the fixes had its nodes unoptimized.

| run | program | result |
|---|---|---|
| A script of our own recorded 1,244 queries, 207 tokens, changes of claims, a live run and the audit log through 14 rebuilds. etcd was wiped, restarted, and emptied while it ran; twice within seconds; with nodes paused or destroyed; and with the store frozen or killed. | before the fixes | Two keys had two queries each. Nothing else broke. |
| The same on another seed, with 952 queries and 9 rebuilds | with the first eight fixes | Every check held. |
| A cluster of 0.3.0, and one of 0.2.0, were upgraded while nodes and etcd were killed, and etcd was then wiped twice. Statuses, stored and on-demand answers, ranges, flows, keys, tokens and readers were compared. Then 1,000 queries expired while nodes and etcd were killed. | the same | Only the order of claims changed, and the graphs of 0.2.0 were not used. No expired query came back. |
| The two earlier recorders of histories, with 365 and 610 queries, 31 faults, blackouts and retention | the same | No breach. |
| The fault checker's six strikes on etcd, on a fresh seed, with 736 queries | with all fixes | No breach. |
| The script with the frozen gateway | with the first eight fixes, and then with all | It failed, and then held. The first run's logs were not kept, so we inferred its cause from the code. |
| `scripts/check-upgrade` from 0.3.0, and the scripts for a flipped bit and for a rollback with a lost disk | before the fixes | Nothing was lost. |

Not tried: an etcd of a company's own whose members go on differing, thousands of lengths, flows through dropped lengths across a rebuild, and users' accounts and quotas beyond the existing tests.

## The changed fault tests

| change | verdict |
|---|---|
| Tests that keep a query running hold `answers/`, and no longer pause the gateways | As strict, but none took a query over with the whole store away any more. `a_query_outlives_its_coordinator_while_no_node_has_the_store` now does. |
| `no_query_is_adopted_and_no_token_is_called_unknown_during_a_recovery` | **Looser.** etcd was emptied, so there was no query to adopt. The test now enters it again, as a rebuild would. |
| `the_first_list_after_a_rollback…` and `nobody_gains_or_loses_access…` | They still waited for queries and tokens to come back. They now demand them at once. |
| The other changes in `rollbacks.rs`, `earlier_releases.rs`, `access.rs`, `quick_queries.rs`, `ledger_tests.rs` and the catalog's tests | As strict or stricter, given the decided changes of P57 and P322. |
| The audit log's tests of the spool and the mirror | As strict. An entry is in the store before its reply. A lost node's counts are "at least", as the guide now says. |
| `bad_sectors.rs` and `flipped_keys.rs`, for `disposable.rs` and `operating.rs` | As strict once etcd is disposable. **Looser for the one start before that,** at which nothing looks for damage any more. The known issues now say so. |
| The planted bug in the rebuild | It would probably have been missed, since the early restoring of tokens went round it. It is now in the code that both share. We have not run it. |
| The tests of coordinators that keep dying | As strict. The old one demanded the bug. |
| A full etcd, three storage hosts down, a cut-off backend, a search that lacks time, and sign-on with the old grace | As strict, given the decided changes. No test has a slow provider under the new default of no grace. |
| `docs/promises.md` | P57, P58, P80, P222 and P322 change as was decided. P30, P46, P65, P67 and P112 promise more. P54 has the gap above. |

## A test that pinned etcd's order

`a_rebuild_keeps_a_run_that_was_uploaded_again_meanwhile` expected the later copy first, since etcd had it first. Once claims went by their uploads' seconds, it failed whenever a second ended between the two uploads.
It now waits a second between them, and demands the older claim first.

## A range that ended as an unknown query

`every_promise_holds_under_load_and_faults` failed in one of four whole runs. A read with `through` had all its rows, and then looked the query's status up for its last note, just after etcd was emptied. So it ended with `unknown_query`.
Whole streams already ask a sound etcd before they say that, and ranges now do too. The cause was read from the checker's history and the code. Only that campaign tests it, and only by chance.
