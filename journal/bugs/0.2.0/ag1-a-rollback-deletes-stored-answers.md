# AG1. After a rollback of etcd, the cluster deleted stored answers

**Found by** the second tester of the histories.

**How it showed.** Three queries were running at etcd's snapshot, and then ended. After a rollback and a slow rebuild, all were `done`, and their answers were lost.

**Cause.** The reaper believed the old etcd, and ran each query again. That deleted the first attempt's parts, and the ledger then brought back the end that names them.

**Fix.** No job is adopted, and the reaper deletes no parts, unless a later look finds etcd current. If a query has run again all the same, because its end was only on a stopped node's disk, its new answer stays.

**Cost.** One more read of etcd for each takeover. Orphans wait for a recovery to end.

**Test.** `no_query_is_adopted_and_no_token_is_called_unknown_during_a_recovery`.
