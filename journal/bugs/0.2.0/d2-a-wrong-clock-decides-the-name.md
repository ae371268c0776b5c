# D2. A recorder's wrong clock leaves the name with an older run

**Found by** the tester of the clients.

**How it showed.** A service that started with a slow clock never got its name. With a fast one, a late spool took it.

**Cause.** Starts by different clocks were compared.

**Fix.** The request also says what that clock shows now. If it is over 20 s off, the node corrects the start by as much. A smaller difference may be the request's own delay, which must not reorder runs.

**Cost.** One more parameter.

**Not mended.** A clock that steps between a run's start and its first contact with the cluster, or is off by less than 20 s.

**Test.** `a_start_is_corrected_by_as_much_as_the_recorders_clock_is_wrong`.
