# K24, K26 and K33. Two seconds of silence throw a job's work away

**Partly mended.** They break P22 and P37. The project's own starved campaigns showed them, and they are the likely cause of three tests that failed now and then:
`every_promise_holds_under_load_and_faults`, `every_promise_holds_while_queries_scout` and `a_link_does_not_begin_again_in_the_room_of_its_own_evicted_segments`.

**How it showed.** Queries passed from one coordinator to the next, and a link did its later stages again each time.

**Cause.** The fence was the leased key itself, so its lapse ended the attempt though no rival had come. A lone node even adopted its own query.

**Fix.** An owner whose key has lapsed writes it again under a new lease, if the record still names its attempt. A node that is about to adopt first asks the last holder, for 150 ms, and waits a second if that is still at work.

**Cost.** A takeover from a frozen or dead machine takes 150 ms more, and one from a node that has lost only etcd a second more.

**Tests.** `a_coordinator_whose_lease_has_lapsed_goes_on_if_no_other_has_come` pauses the node until its key has gone, and needed two attempts before the fix. `an_owner_regains_a_lapsed_key_unless_its_job_has_been_taken_or_cancelled` holds the fence.
`a_starved_cluster_whose_etcd_keeps_stalling_ends_all_that_it_accepts` gives three nodes a part of one core, and stops etcd for 3 s in every 11.

**Still open.** A node that stands still for over 3 s beside sound ones loses its jobs, as P20 demands, and a new planner still begins a link's later stages again: `a_link_that_loses_its_planner_goes_on_from_its_finished_stages`. Followers do not yet regain their keys. No starved campaign has been run on the fix.
