# D2. A recorder's wrong clock leaves the name with an older run

**Found by** the tester of the clients.

**How it showed.** A service that started with a slow clock never got its name. With a fast one, a late spool took it.

**Cause.** Starts by different clocks were compared.

**Fix.** The request also says what that clock shows now. If it is over 20 s off, the node corrects the start by as much. A smaller difference may be the request's own delay, which must not reorder runs.

**Cost.** One more parameter.

**A step before the first contact** was not covered by that. So the spool also notes the host's boot and uptime, and each sender first works out the start by the clock as it is then.

**Limit.** Nothing can tell how wrong the clock of an earlier boot was. Hosts that disagree by under 20 s can reorder runs that start within as long.

**Test.** `a_start_is_corrected_by_as_much_as_the_recorders_clock_is_wrong`.
For the step, `a_runs_start_follows_a_clock_that_is_set_before_the_cluster_is_reached`.
