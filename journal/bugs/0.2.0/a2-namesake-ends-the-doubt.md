# A2, F4. A second instance ended the doubt about the first

**Found by** the tester of the promises.

**How it showed.** A cut-off backend served on beside a new run of its name, and a flow through it was `unrecorded` and complete.

**Cause.** A namesake's start was taken for the earlier run's end.

**First fix.** The run stayed in doubt for another hour, in flows and then in searches (F4), but not for calls from a host that had a recorded run. That left the time after the hour, such calls, and a run that had saved nothing.
It also made every search of a restarted service incomplete for an hour.

**Fix.** Only proof ends a run. Whoever sends a spool that a recorder has left holds its lock, and tells the cluster with a heartbeat that the run is `over_by` then. For flows, a later run that listens at its address is proof too.
Without either, it stays in doubt.

**Cost.** The heartbeat has a new parameter, and a claim a new field. A killed run whose spool is lost, or was sent by 0.2.0, and a run whose recording stopped early, keep searches of them incomplete until they are deleted. So does any killed run after the catalog has been rebuilt.
A run that had saved nothing and whose spool is lost keeps flows incomplete until its upload is abandoned, which takes a day.

**Tests.** `a_run_that_serves_on_beside_its_successor_stays_in_doubt_at_its_own_addresses`, `a_replaced_run_may_call_from_its_successors_host_unless_that_has_its_port`, and the restart in `live_flows.rs`.
Two tests had asserted the bug, and were replaced: `a_silent_run_stays_in_doubt_until_a_later_one_has_its_name` by `a_silent_run_stays_in_doubt_until_it_is_known_to_be_over`,
and `a_live_run_is_a_newcomer_until_it_saves_and_ends_when_a_later_run_has_its_name` by `a_live_run_is_a_newcomer_until_it_saves_and_ends_only_when_it_is_known_to_be_over`.

**AF6.** The tester of this fix showed that a shared listener is no proof, since every host has `127.0.0.1`. It now counts only on the peer's own host.
