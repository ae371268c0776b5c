# K9. A flow that lost its way was complete

**Found by** a reading of the code.

**How it showed.** `ambiguous`, `differs`, `missing` and `unaddressed` legs left status 0, and a reused port gave `ambiguous`.

**Cause.** `is_complete` listed three bad fates, and took all others for good.

**Fix.** Every fate is judged in one exhaustive match, and each leg says whether it is `in_doubt`. Alike connections on one port are paired in order, since TCP has only one at a time.

**Address translators.** Their two ends have no address in common, so the leg stayed `unrecorded`. Now the other services' unpaired connections of that time are compared with it, by the first 1,024 bytes of each direction,
and one that agrees makes the leg `ambiguous`. To cross there was not chosen: two health checks can be alike, and a wrong crossing is a wrong answer. The first bytes used to be sought only for 10 s, which a pooled connection may spend idle.
Not noticed: a service that reaches itself through a translator, clocks over 10 s apart on top of one, and, going from the server, a stall of over ten minutes. **Cost,** not timed: a flow that ends at an unpaired connection also reads the first bytes of the others' connections of those 20 s.

**Test.** `a_port_that_is_used_again_is_told_apart_by_its_time_its_bytes_or_its_order`. It replaces `a_port_that_is_used_again_is_told_apart_by_its_time_or_its_bytes_or_not_at_all`, which expected twins to stay unpaired, and compares each twin with the joined passes. `a_connection_with_a_twin_on_its_own_side_is_ambiguous` keeps the doubtful case. For translators: `a_flow_through_an_address_translator_crosses_or_is_not_complete`, and `a_paired_connection_with_the_same_bytes_is_not_taken_for_a_translated_one`.

**AF7.** The tester of this fix had a proxy keep a client in its queue for 14 s, and the flow was complete again. The other end is now sought for a further minute, so 80 s are read in place of 20 (`a_flow_is_not_complete_behind_a_proxy_that_kept_its_client_waiting`).

**Third attempt,** at the constants that were left.

- From the client, no constant bounds the queue any more. The server has accepted by the first byte of its reply, and with no reply the rest of its run is searched.
- A service's own connections are candidates. A recorded proxy looks just like a call to itself, so there each direction must have been written before it was read.
- From the server, and across clocks that differ, no fact bounds the time. The search now goes on for 65,536 inputs or 16 MiB on both sides of the likely times, which is all of a small run.
  Out there a connection must have bytes in common, or every old probe of a port would count.

**Still open** for a service that has more inputs than that between the two ends. Only reading every run whole would close it, for each flow that ends at a customer. That is a search of all recordings, where a linked flow takes a second.
To call such a flow incomplete would mark every flow on a long run. **Cost,** not timed: those further inputs, for each service, the flow's own included.
Tests: `a_flow_is_not_complete_behind_a_proxy_that_kept_its_client_waiting_for_minutes`, `a_translated_connection_is_noticed_from_both_ends_though_they_are_an_hour_apart`,
`a_service_may_reach_itself_through_a_translator_but_not_by_passing_bytes_on`, and `a_translated_connection_is_noticed_from_its_server_though_its_client_was_busy_meanwhile`, which is expected to fail.
