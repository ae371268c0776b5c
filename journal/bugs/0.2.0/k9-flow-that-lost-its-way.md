# K9. A flow that lost its way was complete

**Found by** a reading of the code.

**How it showed.** `ambiguous`, `differs`, `missing` and `unaddressed` legs left status 0, and a reused port gave `ambiguous`.

**Cause.** `is_complete` listed three bad fates, and took all others for good.

**Fix.** Every fate is judged in one exhaustive match, and each leg says whether it is `in_doubt`. Alike connections on one port are paired in order, since TCP has only one at a time. **Open:** behind a translator whose address is no recorded listener, the leg is still `unrecorded`.

**Test.** `a_port_that_is_used_again_is_told_apart_by_its_time_its_bytes_or_its_order`. It replaces `a_port_that_is_used_again_is_told_apart_by_its_time_or_its_bytes_or_not_at_all`, which expected twins to stay unpaired, and compares each twin with the joined passes. `a_connection_with_a_twin_on_its_own_side_is_ambiguous` keeps the doubtful case.
