# K8, K10. After an hour of silence a run was taken for dead

**Found by** a reading of the code.

**How it showed.** A search with `--from` passed over it, and a flow to an address that it had used only in its middle was complete. So was any flow beside a run that had not saved within its first hour.

**Cause.** Two constants, and a sample of 8,192 inputs.

**Fix.** Silence ends only [with proof](a2-namesake-ends-the-doubt.md). All of a silent run's addresses and ports count. See [the rule](../../known-spans.md).

**Open, with no fix possible.** Take a service that is not recorded, and the same service under a recorder that has never reached the cluster. The cluster holds the same bytes in both cases, so it must answer alike,
and in the first `unrecorded` and `complete` are right. Only a list of the services that should be there could tell them apart, which is a new feature.

**Calls from a new address.** A run that listens at one address of its host may dial from another. So any unpaired call from the callee's own host is now in doubt beside a silent run
(`a_run_that_has_been_silent_for_hours_is_in_doubt_for_any_call_from_the_callees_own_host`). **Cost:** behind an unrecorded proxy on the service's host, a dead run spoils flows until it is deleted.

**Open.** Such a call from another host is, byte for byte, a customer's beside a dead run. Dropping the hour was weighed, and not run. It would mend the open test, and fail
`a_run_that_has_been_silent_for_hours_leaves_only_connections_to_its_address_in_doubt`, whose caller differs only in its address. One uploaded copy of a killed run would then make every later flow incomplete.

**Test.** `a_run_that_has_been_silent_for_hours_is_in_doubt_for_a_call_from_a_new_address` (expected to fail), `a_silent_run_stays_in_doubt_until_it_is_known_to_be_over`, `a_silent_run_is_in_doubt_at_an_address_that_it_had_only_in_its_middle`.
