# AS4. A replay that missed a cut was ordered for ever

**Found by** `no_mutant_breaks_a_target`, whose mutants had shifted with a new field in the workers' reports.

**How it showed.** A peer never settled: its planner kept ordering one replay.

**Cause.** The mutant gave a job another length, and so the replay a cut. That test's executor ignores cuts. The planner could not use its summary, but saw no failure. An honest executor never does this, though one that its guest has taken over could.

**An attempt that failed.** The worker reports such a replay as crashed.

That did not settle the peer: the replay then crashed again and again, with no verdict. A second reader found why. The worker moves `unsealed_from` past the bad summary, so the failed span is empty, and no attempt counts.

**Fix.** It stops moving that at the first miss.

**The test was changed.** It is about false messages to an honest node, so its executor now keeps to the cuts, as a real one does. Its seeds and limits are the same.

**Test.** `a_link_ends_though_its_executors_ignore_the_cuts_of_lost_epochs`.
