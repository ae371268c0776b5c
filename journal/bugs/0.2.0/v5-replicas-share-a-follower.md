# V5. Of replicas that start together, one is never linked

**Mended.** It broke P100. The tester of the recorder found it.

**How it showed.** One of five replicas got no graph, and each query on it waited 30 s.

**Cause.** Replicas have the same first length. A save was announced to the run of the first claim with that ID, but under the saver's claim.

**Fix.** A save is announced to the run of its own claim. A record that names another claim is replaced, so one that 0.2.0 has left is mended too. The deletion of a claim looked its run up by ID in the same way, and now does so by claim.

**Cost.** What replicas share is linked for each of them.

**Test.** `runs_that_share_lengths_each_have_their_own_graph`.
