# F1. A killed sender was `unrecorded` if its receiver accepted late

**Found by** the tester of the fixes to flows.

**How it showed.** A shop sent a value and was killed. Its backend accepted 3 s later, and the flow back was complete.

**Cause.** The run's end was compared with the time at which the receiver saw the connection, which can outlive its dialler in the backlog.

**Fix.** A connection from the ended run's host stays in doubt, unless the receiver has taken a notice between that end and a second before the opening. Between hosts, the end counts 10 s later. The first version took two loopback addresses for two hosts, so no flow just after a restart was complete, and both tests in `live_flows.rs` failed.

**Test.** `a_client_that_was_accepted_after_a_run_ended_may_be_that_run_unless_another_came_between`.
