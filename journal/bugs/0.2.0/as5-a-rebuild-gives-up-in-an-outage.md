# AS5. A rebuild that was asked for gave up in a short outage of the store

**Found by** `a_recording_is_the_same_on_the_cluster_and_bad_ones_are_refused`, which failed in a run of the whole suite.

**How it showed.** `recordings rebuild` left two sound folders as they were, and exited with 1.

**Cause.** Three starved storage daemons were silent for 10 to 15 s, and were marked down. That is K35, which is open, and can fail other tests in the same way. Only a rebuild after a loss of etcd waited such a failure out.

**Fix.** Every rebuild does, as the guide already said.

**Test.** `a_rebuild_that_was_asked_for_waits_out_a_passing_failure_of_the_store`, written with the fix.
