# W13. A search of many runs repeated one whose start expired

**Found by** the tester of the clients.

**How it showed.** 59 of 345 events came twice.

**Cause.** The cursor held the run's first kept time, which moves.

**Fix.** `GET /v1/events` goes through the runs in the order in which their recorders or uploads began.

**Test.** The search in `a_stored_flow_outlives_the_lengths_that_it_names`.
