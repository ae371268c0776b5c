# Q21. Two faults in turn made a sound query `crashed`

**How it showed.** One node's executors were killed, another's were crashed 45 s later, and a query failed as `crashed`.

**Cause.** Any three failures on two workers convinced the planner. One sick machine soon supplies two, partly through executors that had died while idle.

**Fix.** Failures in a row on one worker are one turn. The work must fail alike in three turns, on three workers if there are three, or in five turns of any kind (`Workers::are_convinced`). A worker that loses an executor retires its idle ones; that has no test.

**Tests.** `losses.rs` `two_machines_that_are_sick_in_turn_fail_no_query`. `a_poison_epoch_fails_only_its_own_query_and_kills_no_node` keeps its limit.

**Cost.** Real poison is tried up to five times.

**Other ways.** Letting failures lapse was rejected: poison that takes long to reach would never be final. So three machines that crash the same long task in turn still fail it.
