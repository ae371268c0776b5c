# Y17. A store that refused only writes showed nowhere

**Found by** the tester of the operator's tools.

**How it showed.** No metric changed, and an upload said nothing.

**Cause.** Any request that succeeded cleared the note of a refusal, and no metric had that note.

**Fix.** A refused `PUT` counts for a minute, or until another is not refused. `contrail_degraded` has the condition `store_denied`. `/readyz` stays 200, since the node still reads, and no other node would do better.

**Test.** `a_store_that_refuses_only_writes_counts_as_refusing_until_it_takes_one`.
