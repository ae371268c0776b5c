# U1 and M2. Queries about a live run's newest length pass no admission

**Mended.** It broke P6 and P67. The tester of queries and followers found it, and so did the tester of the review's leads.

**How it showed.** 60 wide queries on three cores were all accepted, and took 32 s where one takes 0.8.

**Cause.** A query that waited for a follower had no job. So nobody voted on it, its share was zero, and its read was later submitted as already granted.

**Fix.** It submits `Method::AwaitGraph`: a job that runs nothing, and stands in the queue of the read that it will become, with that read's width and class. If the graph comes before the verdict, the read itself asks, and may have its trial.
A `Run` now knows whether it has been admitted, which deleted every `Admission::Granted` that it passed by hand.

A narrow read is nearly always admitted by ending within its trial, and one that waits can have none. At a whole core each, a burst of fifty narrow questions about the newest outputs would be refused on an idle cluster (P78). So it counts as a 32nd of a core.

**Cost.** More is refused. Of the tester's 60, one is accepted and takes 0.6 s; on a length that is linked already, 3 or 4 were. A cheap wide query that a trial would admit can be refused while the follower lags.
Waiting queries hold their places while no core works for them. Costly narrow ones are still bounded only loosely, at 32 for each core.

**Test.** `queries_that_wait_for_the_follower_are_judged_and_charged_as_the_reads_they_become`, which admitted 60 of 60 before the fix. Both testers' cases pass.
