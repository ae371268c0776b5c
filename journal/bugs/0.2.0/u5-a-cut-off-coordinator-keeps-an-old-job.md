# U5. After four handovers, a job stayed with a coordinator that was cut off

**Found by** the tester of queries and followers.

**How it showed.** Four coordinators were restarted in good order, and the fifth lost its peers. It kept the query for as long as the cut lasted, and readers elsewhere got no row.

**Cause.** Two rules took the number of attempts for a sign that all nodes are cut off: the coordinator's own wait, and a reader's.

**Fix.** Both now count only the coordinators that lost the job alive, for seeming cut off. The last attempt that kept the job for good is gone; the wait just goes on doubling.
Progress does not reset the count, or two nodes that cannot hear each other would take a long query in turns. Only a coordinator that was sound for a minute does.
The first version reset it at any other handover. On starved nodes, whose leases lapse in between, the wait would then never have grown.

A lead of the same tester is mended too. The mark of progress was compared field by field, so a successor that had cut the run into fewer epochs was never forgiven its predecessors' deaths.

**Cost.** A saved job has one more field.

**Tests.** `a_query_that_has_often_changed_hands_is_still_taken_from_a_deaf_coordinator` timed out before the fix, and `orderly_handovers_do_not_make_a_reader_wait_longer_than_it_searches` was expected to fail.
`a_successor_that_replays_further_is_forgiven_though_it_has_crossed_fewer_epochs` was written with it.
