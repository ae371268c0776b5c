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
