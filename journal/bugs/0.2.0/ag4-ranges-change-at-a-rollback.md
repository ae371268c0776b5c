# AG4. A query's ranges changed at a rollback of etcd

**Found by** the second tester of the histories.

**How it showed.** Two shards, read before and after the rollback, had 400 of 600 rows between them.

**Cause.** Only etcd had the division. Without the recording, the next one came from the answer's own sinks.

**Fix.** The ledger keeps the division.

**Cost.** The first request for a query's ranges waits for the node's disk.

**Test.** `a_querys_ranges_outlast_a_rollback`.
