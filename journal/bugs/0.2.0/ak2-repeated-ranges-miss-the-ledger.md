# AK2. Ranges that only a repeat had told were not in the ledger

**Found by** the tester of the third fixes of the nodes.

**How it showed.** As [AG4](ag4-ranges-change-at-a-rollback.md), if the first node died just after its write to etcd.

**Cause.** Only the request that saved a division added it to the ledger.

**Fix.** Every node that reads one adds it, once.

**Test.** `a_querys_ranges_outlast_a_rollback`.
