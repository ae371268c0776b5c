# Existing tests that the fixes changed

A model that wrote none of these changes read them all, from `b8f591c0` to `ffc04518`, without running them.

| test | what changed and why | verdict |
|---|---|---|
| `only_valid_tokens_see_the_clusters_status_during_a_recovery` | It goes by the revocation's reply, where it looked into etcd and so hid M8. It also demands a refusal at once. | The old one was wrong. **Looser in effect:** the node now remembers the revocation, so its look into the store is no longer needed to pass. It should also ask a node that never saw the revocation. |
| `a_revoked_token_stays_revoked_after_a_rollback_and_an_old_backup` | The same, and it stalls the store and checks the pending reply. | Stricter about the reply. **Looser in effect** about the rebuild, for the same reason and with the same cure. Other tests cover that. |
| `redis_serves_its_benchmark_and_a_sum_is_traced_to_its_terms` | Its bound of two clock readings a request demanded X2, and is gone. The slow log must now see a long script. A new test counts the readings of a small program. | The old bound was wrong. **Looser:** nothing bounds a real server's readings. Seven a request would; 6.3 were measured. |
| `threads_timers_signals_and_epoll_behave_as_on_linux` | Its bound on inputs leaves out clock readings (X2). | The old bound was wrong. **Looser:** readings have no bound, and other inputs got their allowance. Each should have its own. |
| `the_objects_of_two_lost_storage_hosts_are_copied_at_once_and_the_hosts_are_taken_back` | It demanded exactly two log lines, counting those of its set-up. It now demands a new one for each killed daemon, within the same 30 s. | Counting the set-up was wrong. **Looser:** a third daemon may be given up for a while. It should demand exactly two new lines. |
| `a_port_that_is_used_again_is_told_apart_by_its_time_or_its_bytes_or_not_at_all` | **Renamed** to `a_port_that_is_used_again_is_told_apart_by_its_time_its_bytes_or_its_order`. Twins were `ambiguous`, and must now equal the joined passes (K9). | The old one demanded the bug. Stricter. |
| `a_deletions_key_is_corrected_only_if_one_key_can_be_meant` | **Moved** to `etcd/damage.rs`. | The same. |
| `a_flood_of_queries_expires_only_those_of_its_own_user` | Its flood is one query longer. It had expired a query sooner than P17 allows (B1). | The old one was wrong. As strict. |
| `a_flood_of_requests_takes_only_its_users_part_of_the_store` | It sees the refusal on another route, and demands that the one which recorders need is served (B2). | The old one demanded the bug. As strict. |
| `no_write_is_taken_back_while_an_uncounted_daemon_may_have_a_newer_version` | Rewritten for the proof that a revert now needs (N1). It keeps its four refusals, and adds two. | The old one allowed a loss. Stricter. |
| `a_write_that_reached_only_two_disks_which_return_empty_holds_nothing_up`, `a_write_that_reached_only_two_disks_which_return_old_holds_nothing_up` | The set-up repeats until the write is truly cut. So the first runs once, not up to five times, with the same 45 s. It then carries out the manual's cure. | Stricter. The set-up's repeats should have a bound. |
| `nor_is_it_a_witness_before_a_supervisor_has_looked` | Brought back, word for word (K1). | As strict as before its deletion. |
| `a_run_that_is_deleted_before_its_sender_has_heard_of_any_save_stays_deleted` | No longer expected to fail (K7). | Stricter. |
| `a_sign_out_and_a_revocation_outlast_an_etcd_that_has_lost_them` | It waits for a safe reply, checks before the rebuild too, and afterwards asks a fresh node. | Stricter. |
| `revocations_outlast_etcd_until_their_tokens_have_long_expired`, `a_revocation_needs_no_store_and_another_node_stores_it_later` | They check whether the revocation is reported as stored. | As strict. |
| `connections_beyond_the_limit_are_closed`, `posix.c` | They demand a reset, where they demanded a clean end (X1). | The old ones were wrong. As strict. |
| `a_crowd_of_clients_leaves_the_recorder_enough_descriptors` | That reset may come before `connect` returns. No other error is allowed. | As strict. |
| `zeros_from_calloc_do_not_come_from_the_zeros_of_an_earlier_input` | The output's length is exact, since it no longer has the recorder's summary (X23). | The old one demanded the bug. Stricter. |
| `a_run_that_has_been_silent_for_hours_leaves_only_connections_to_its_address_in_doubt`, and the fixture of `flows.rs` | A run's span comes from the product's own function, and is not made by hand. The fates are the same. | As strict. |
| The simulation's excuses for a failure | `Interrupted` was split off from `Unavailable` (M5), and needs as many failed tasks. | As strict. |
| The fault campaign | It adds read errors, bad sectors, slow disks, cut links and a host of unequal size. No check changed. | Stricter. |
| `a_later_upload_of_a_deleted_run_leaves_its_queries_with_their_users`, `a_stream_ends_when_its_reader_is_removed`, `only_its_user_reads_a_query_of_a_deleted_recording`, `a_link_outlasts_a_rebuild_of_the_catalog`, `a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept`, `a_stored_flow_outlives_the_lengths_that_it_names`, `nginx_serves_files_and_proxies_and_a_header_is_traced_to_its_line`, `a_count_in_another_unit_than_nanoseconds_is_refused`, `numbers.cpp`, and tests of flows' completeness, of a stopped recorder and of the guard's rules | More cases or assertions. | Stricter. |
| Tests of the spool's ledger, backups, the guard's disks, flipped keys, stored answers, a hanging disk, the query store, tokens, the audit log, the engine's files and tasks, ports, pictures and alert rules | They follow a new signature or text, or share a set-up. | As strict. |

The five tests that are called looser above were then tightened as the verdicts propose, and another model that wrote none of them read those changes.
Redis's bound also allows 200 readings a second, for its timers.

## From `b915d2fb` to `494d7c42`

Another reader, who ran nothing. CQ is the tests of cluster queries, and LT those of the launcher. The second and third looser tests were then made strict again. The first stays: one more route needs no token, though it no longer reaches etcd.

| commit | test | change | verdict |
|---|---|---|---|
| cafe5c8c, 05069b30 | CQ `strangers.rs` open routes; `access.rs` `OPEN_TO_ALL` | exempt `/v1/keep-alive` | **looser** (1) |
| 6bbf2e99 | `relay.rs` `orderly_handovers_do_not_make_a_reader_wait…` | deleted, for one in `successors.rs` | **looser** (2) |
| bf8dbabc | `the_first_list_after_a_rollback…` | query must be back; both cases now `eventually` | stricter for a rollback, **looser** for an emptied etcd (3) |
| cafe5c8c | `a_large_upload_that_is_refused_halfway…` | room returns only when another writes | looser, rightly: the old demand broke P229; two new tests hold the rest |
| 6bbf2e99 | `relay.rs`, two others | `Doubts::new(1)` is now `(0)` | as strict |
| 2c74d157 | `access.rs` `no_number_of_claims_opens…` | upload begins before the query | stricter |
| ecca9a5d | `a_node_that_is_killed_stores_its_entries…`, `ask_repeatedly` | no excuse for a slow disk; also a failed one | stricter |
| 4fec96f7 | `holds_but_for_an_outage`, its callers in `graphs.rs`, `followers.rs` | one retry, own node only, no excuse for a late follower | stricter (see 9) |
| 4fec96f7 | `a_length_that_ends_before_the_newest_begins…`, `GrowingRun` | helper | as strict |
| 6bbf2e99 | `harness.rs` `parts_in` | skips `beginning`, which is no part | as strict for parts; blind to a leaked `beginning` |
| 10e3e3f1, e47eea17, 800b1ad2 | `retention.rs`: two tests, `terminate`, `assert_clipped_answer` | constant saves, a probe, more assertions | stricter (see 10) |
| b594a5fd, ecca9a5d | `a_revoked_token_stays_revoked…`, `nobody_gains_or_loses_access…` | 503; sessions; another order | stricter |
| bf8dbabc | `an_acknowledged_query_outlasts_a_rollback…` | plain; waits for the ledger | stricter; the window has its own open test |
| 102126aa, cafe5c8c | `spools.rs`, two | disk full for all threads; checksum dropped in set-up | stricter; as strict |
| 494d7c42, 573e285a, e47eea17, 3d9fc258 | `upgrades.rs`; two in `users.rs` | more steps; exactly one token | stricter |
| c5edb362 | `a_client_whose_later_bytes_are_unread…` | plain | stricter |
| c5edb362 | `a_stalled_client_of_one_thread…before_a_stop` | new, timed workload; still open | same demand, weaker set-up (11) |
| c5edb362 | `a_reply_that_a_killed_recorder_still_held…` | a second client | as strict, with `…before_a_kill` for the lone client; E7 does not mention it |
| 102126aa | `a_service_starts_though_the_disk_hangs`; `a_standard_error…` | plain, two modes; helper | stricter; as strict |
| e504bab2 | LT `bad_sectors.rs`; `etcd/damage.rs` | helpers | as strict |
| bff41c2e, bdfb0fc7 | `a_write_that_reached_only_two_disks…` empty; old | plain, cure moved; helper | stricter; as strict |
| bdfb0fc7 | `an_operator_can_give_up_the_groups…` | helper | as strict |
| 7b2e36a4 | `a_silent_storage_daemon_gets_longer_while…` | grace 10 is the default, so also asks the report timeout | as strict |
| f6173bac | `the_cut_write_of_a_new_object_is_taken_back` | plain; asks the disks | stricter, with its negative and cluster tests |
| a65b4bcb | `a_daemon_is_blamed_only_if…` | renamed; a case that demanded the bug is reversed | as strict |
| 9fda16c4 | `a_restoration_keeps_what_was_written…` | a mark, and an assertion | stricter |
| 72a6e431, 494d7c42 | `a_live_run_is_a_newcomer…`, `a_silent_run_stays_in_doubt…` | renamed; only proof ends a run | stricter |
| cafe5c8c | `a_node_that_starts_while_reports_are_missing…` | plain, exact error | stricter |
| 338ba767 | `the_widest_flow_is_saved…` | 1000 pins, more steps | stricter |
| cafe5c8c | `a_run_that_goes_on_is_sent_up_to_a_damaged_chunk` | plain; old workload moved to `a_checkpoint_is_made_again…` | stricter |
| cafe5c8c | `an_idle_recorder_says_that_it_is_refused` | an assertion | stricter |
| several | `fake_cluster`, `hesitant`, `mock_provider`, engine's `Run`, `task_tests`, audit, token and sign-on tests, `as_on_linux.rs`, `resources.rs`, `classes.cpp` | signatures, new faults | as strict |
| 4fec96f7 | `a_stream_pauses_if_it_is_damaged_twice…` | moved | as strict |
| c25a2524 | `a_text_in_any_case…`; `expressions.rs` | moved, plain; new call | stricter; as strict |
| 72a6e431, 494d7c42 | `flows.rs`: translator, expired start, `follow` | plain; more assertions | stricter |
| 338ba767, f9c9f6dd | checker's store outages; bench's followers | need a probe's proof; error not swallowed | stricter |
| 5a7452da, 750cb911 | simulation: Q641; Q640, `shares.rs`, `timing.rs` | plain; helpers, same seeds and limits | stricter; as strict |
| 63c91d15, 494d7c42, b594a5fd | `check-upgrade`; five specs of the page | only additions | stricter |

## From `494d7c42` to `d68e04c1`

A third reader found most changes stricter or as strict. These were looser. The first has since got back its timing, by a second token that is not waited for, and the last its check.

| test | what it now hides |
|---|---|
| `nobody_gains_or_loses_access_in_any_order_of_a_restores_steps` | It drains the ledger before each loss of etcd, which removes the timing in which it once failed. |
| `runs_that_share_lengths_each_have_their_own_graph`, `a_length_that_begins_before_its_runs_graph_is_not_called_linked_and_can_be_linked` | They wait for the graph, so a first query that waits 30 s and replays would pass. |
| The test of a stream that stands still without etcd | Its early return no longer checks that the last row is missing. |

## From `55e080be` to `12a98ba1`

A reader who wrote none of the changes, and ran nothing.

### Looser

| commit | test | change | verdict, and the strict replacement |
|---|---|---|---|
| `097603ed` | `scripts/test` | The clusters run after the other tests. None is dropped. | **A lighter load, only half made up for.** `cluster_queries/starvation.rs` starves the nodes of CPU and stalls etcd, but leaves Ceph alone. `store/starved.rs` pauses daemons and drops heartbeats, but takes no CPU away and has no node. So uploads that stand still on a starved store, as CI saw, are hidden. Make K35's experiment a test: Ceph and its supervisors on one core beside busy loops, uploads acknowledged, and no daemon marked down. |
| `ff0270fa` | `every_promise_holds_in_a_storm_while_queries_scout` | After a failure, 500 seeds for 300. Two floors stay at over 10. | **Looser,** though it checks the promises on more seeds. It hides a fall of 40% in what summaries win, and changes the seeds of a failing fault test. Keep over 10 on the first 300, or at least demand over 17 of 500. |
| `a5737871` | Three tests of stopped uploads in the catalog's `space.rs` | Two replace them. The upload grows from 6% to 12%. At 86% its room is no longer freed. | Stricter on resuming, **looser on others' room.** 6% of a store at 76% leaves 70%, where graphs are refused, and from 79% on nothing is given back. Only the second is told as a cost. Keep both as expected failures. |
| `ff0270fa` | `passes_over_huge_events_give_up_before_they_pass_the_memory` | The refusal at 400 MiB is demanded of larger events. The old case may end either way. | As strict on the peak, **slightly looser** on the outcome. The new test compares only 500 and 1,000 MiB. Demand the answer at 400 too. |
| `3405a253` | The page's comparison of CSV tables | Its decoder drops a byte order mark on both sides. | **Slightly looser:** it hides a stray mark in either table. Compare bytes, and demand the mark where it is meant. |

### Stricter or as strict

| commit | test | change | verdict |
|---|---|---|---|
| `c6bd6ebd` | `a_querys_readers_follow_its_claims_…` | AC5's assertion is **reversed:** it demands the refusal and its reason. | As exact, and argued from P64. It is a decision, and must not count as a fix. The check of the stream is stricter. |
| `77602ded`, `590441e3` | F3's and K12's tests | They demand a refusal that names both fields, and a list of customers, for the one right value. | Exact, but F3's goal is lowered. K12's old assertion follows from the new. What is left of each is expected to fail. |
| several | K4, K6, K9, K26, K50, K54, Z10, O3, O142, Q350, Q640, AS3, D1 | No longer expected to fail. | Stricter: each assertion is kept. K4's now waits for the notice that recording goes on, and K54's repeat carries the client's secret. Other cases of K9, K26, O3, Q350 and D1 are expected to fail. |
| `fadd2d85` | `the_sequential_pass_runs_no_guest_unconfined` | Joins the list of refusals. The recorder takes its place for K22. | Stricter. |
| `7de81e2b` | `…_keeps_the_learners_place` | Demands the rejoin and the old vote's removal, for the wait. | As strict for the new design. It does not check the order that its new name claims. |
| `a91dcc42` | `a_silent_storage_daemon_gets_longer_while_all_hosts_are_slow` | A grace of 60 s for 10. | As strict. Each is the default of its time, so only the beacons' limit shows a reaction. |
| `0b3e4458`, `e09032d3`, `ca24d1ee` | Followers, lost answers, orders of a restore | No query to warm up, repaired parts are read back, and a last token is not waited for. | Stricter. |
| `fb44a5de` | The checker | Excuses only a recorder that died of the kill, and refuses a fault that it dropped. | Stricter. |
| `c4d87bf4` | `each_answer_pins_its_fresh_length_…` | Renamed. A stored answer pins too. | As strict. That pin's release is not checked here. |
| `0635e615` | `events_follow_a_step_forward_that_lasts` | 3 s for 60. | Stricter. |
| `3405a253` | The page's test of a growing run's name | Also reloads. | Stricter. |
| several | Helpers of the simulation, tokens, graphs, caches, memory and names | Follow new signatures and fields. | As strict. |

### New tests that are weak

| commit | test | weakness |
|---|---|---|
| `a91dcc42` | `live_storage_daemons_that_all_miss_their_heartbeats_are_not_marked_down` | Any note of "get less time" excuses it, and the product writes one whenever it shortens the grace, rightly or not. Verdicts for missing beacons are not counted. Demand five daemons up, and excuse only a stall that the test has measured. |
| `16393f26`, `9add5fe9` | `a_service_is_recorded_again_once_its_disk_has_room` | Any status but 0 passes, so a crash does. Demand 1. |
| `3396a79b` | `a_link_ends_though_its_executors_ignore_the_cuts_of_lost_epochs` | Any failure of the link passes. |

### Tests that depend on the machine

| commit | test | how |
|---|---|---|
| `4d4ec01d` | `no_query_is_adopted_and_no_token_is_called_unknown_during_a_recovery` | Sleeps 2 s for a request to be admitted and 5 s for an adoption, so a slow machine may miss the case. |
| `e09032d3` | `a_cluster_with_no_outage_refuses_next_to_nothing` | Four stalls that are too short to be logged fail it. |
| `0b3e4458` | The followers' first queries, and the repair's count of attempts | A crowded machine may miss the graph, or lose a lease. |
| `a5737871` | `a_large_upload_that_is_refused_halfway_…` | Sleeps 1 s for a cached reading to lapse. |
| `220bba95`, `5582c3f0` | `a_client_that_pauses_beside_one_whose_message_needed_no_reply_…` | Counts on an alarm of 100 ms and a real pause. |
| `16fb034b` | `a_summary_on_tmpfs_is_never_trusted_…` | Needs a writable tmpfs for shared memory. |
