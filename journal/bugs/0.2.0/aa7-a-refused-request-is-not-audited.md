# AA7. A request that found no room was not audited

**Found by** the tester of the histories, by reading.

**How it showed.** A user who held all her places in a node's pool of requests got 503 or 429, and the log had no entry for that.

**Cause.** The place was taken before the entry was begun.

**Fix.** The refusal is logged as any other 503 is. All of a token's refusals on one route share one entry in etcd in each round, so a flood still costs etcd little.

**Cost.** Such a refusal waits for the node's disk.

**Test.** `requests_that_find_no_room_or_show_no_recording_are_logged`.
