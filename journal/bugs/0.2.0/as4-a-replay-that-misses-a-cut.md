# AS4. A replay that missed a cut was ordered for ever (partly mended)

**Found by** `no_mutant_breaks_a_target`, whose mutants had shifted with a new field in the workers' reports.

**How it showed.** A peer never settled: its planner kept ordering one replay.

**Cause.** The mutant gave a job another length, and so the replay a cut. That test's executor ignores cuts. The planner could not use its summary, but saw no failure. An honest executor never does this, though one that its guest has taken over could.

**Fix.** The worker reports such a replay as crashed.

**Left.** That did not settle the peer. The replay then crashed again and again on the planner's own node, with no verdict, probably since that awaits an attempt on the other worker, which got none. No time passes in that test, so a real cluster may differ. This was not traced.

**The test was changed.** It is about false messages to an honest node, so its executor now keeps to the cuts, as a real one does. Its seeds and limits are the same. No test has an executor that misses a cut any more.
