# Y11. A repeated `submit` was refused after a deletion

**Found by** the tester of the operator's tools.

**How it showed.** With a whole ID and its idempotency key, the command exited with 2, though the query was saved.

**Cause.** The command looked the recording up first, and gave up there.

**Fix.** With a key and a whole ID, it leaves the verdict to the node.

**Tests.** `only_its_readers_reach_a_recording`.
