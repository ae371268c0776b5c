# AM1: damage to the structure of one member's database spreads

**Found by** the tester of the operator's tools. After a blackout it damaged only one member's `db`. That member reported no damage and led, and the two sound ones copied it. Each case ran once, with no control.

| damage | result |
|---|---|
| a zeroed sector among a branch page's keys | All three die with `range failed to find revision pair`. `status` blames the sound disks. |
| a bit in the name of the bucket `key` | None of 150 queries and 150 tokens answers. |
| a bit in a leaf's count | One token is lost, and `backup` succeeds. |

**Cause,** from reading `crates/app/launcher/src/etcd`. `visit_page` never checks a branch's keys. `visit_bucket` succeeds if the bucket is absent. `gather` does not notice a gap in the revisions. Nor is `consistent_index` checked against the log.

**Open.** No fix was attempted, and it has no test. About 90 other blackouts, most with random damage to a minority, lost no query.
