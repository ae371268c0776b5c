# K50. A flow fails if an ended run is deleted or expires under it

**Mended.** It broke P48, P50 and P111. It was a known issue, found by reading. This also mends the part of K49 in which a stream of flows put off the expiry of a dead run.

**Cause.** A flow pinned only the lengths of unfinished runs. To pin all that it may look into would have kept every recording from being deleted.

**Fix.** It pins all of its scope with pins that name no user. Deletion and expiry go ahead under those, and keep the bytes until the flow has ended. Where the flow arrives, its pin becomes that of an ordinary query.
The pins are also listed for the reapers, since a node of 0.2.0 that ends the flow would leave some behind.

**The rest.** At first only 20 recordings were checked as the flow was saved, since a transaction holds 128 conditions. If another had just been deleted, the flow was accepted and then failed.
Now all are pinned first, under the query's lease, and checked afterwards. That costs each flow two more rounds with etcd.

**Cost.** One key for each recording in a flow's scope, and one write for each later step. What is kept only for a flow that has not reached it counts in nobody's quota.

**Tests.** `the_widest_flow_is_not_saved_if_any_of_its_runs_has_just_gone`, `the_widest_flow_is_saved_only_with_its_growing_lengths_and_pins_them_until_it_ends`, `a_recording_expires_under_a_pin_that_names_no_user_and_its_bytes_stay_for_that`.
