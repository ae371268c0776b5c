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
