# K35. A starved store marks live daemons down

**Found by** our own tests, [at a load of 500](../../test-suite.md#too-many-clusters-at-once).

**How it showed.** We moved a whole cluster to one core, beside busy loops, for 45 s at a time. With 15 or 40 of them no daemon was marked down. With 100, two were, after 3 and 4 s of silence.

**Cause.** The monitors gave a silent daemon 2 s unless supervisors had switched them to 10. For that, half of the storage supervisors had to complain, and the referee had to read it. All of them were starved too.

**First fix.** The default is turned round (`referee.rs`). The monitors wait 10 s. Only while a daemon is reported as silent, and the referee has just seen most of three others answer quickly, do they wait 2 s. With 100 loops, none was marked down in two runs.

**Cost.** One or two frozen daemons are still marked down after 2.5 to 3 s. If a monitor freezes with them, it took 4.9, 9.9 and 10.1 s, where it had taken 4.6 to 6.1.

**Test.** `a_silent_storage_daemon_gets_longer_before_any_supervisor_has_noticed_the_starvation`, which failed before.

## Beyond ten seconds

We then held that nothing outside a daemon can tell a silence of 10 s from a frozen machine. That was wrong.

**How it showed.** In a run of CI, Ceph's own heartbeats marked three of five daemons down, after 10 to 15 s of "silence", and the store was away for 25 s. No supervisor had sidelined any. All three were reporting each other at the time,
and answered on one of their two connections. Another run acknowledged no upload for 27 to 34 s, with no fault. To force it, we moved the five daemons to one core with 250 busy loops for 70 s: three were marked down.

**Causes.**

1. Ceph withdraws a report only once every heartbeat is answered within 2 s. A daemon that is always late is thus "silent" without end.
2. Before an acknowledgement, every daemon had to answer within 3 s, and so had each of 39 groups. One late answer, or one of etcd, threw the session and all progress away.

**Fix.** Each monitor's supervisor calls a reported daemon on all its ports, and looks for Ceph's greeting (`silences.rs`). It never waits, so its own starvation blames nobody. The monitors wait a minute by default,
and less only for a reason (`grace.rs`): a daemon has not greeted for 9 s, the others are quick, or a link is cut. The check of the copies waits up to 30 s for an answer, for as long as the map stands.

A first version left the limit for beacons at 30 s. In the forced case that marked four daemons down in its turn. So both limits are ten minutes while most daemons are reported and greet.
None was then marked down, in one run. Each daemon had 0.4% of a core, and no upload ended in those 70 s, as before. So the second cause is only read from the code, and its fix was not seen to bring an upload through.
An upload beside a frozen daemon took 4.6 s, and 7.0 s if the leading monitor froze with it.

**Cost.** A daemon that hangs and still greets is marked down after 10 s, where it was 2, or after a minute if the others are slow too. A frozen one in a wholly starved store takes 30 s.
If the leading monitor's supervisor is itself frozen, the missing beacons take 15 s.

**Left.** Ceph's abort is not mended, but its trigger is rarer, and the supervisor starts the daemon again. A starved store is still slow.

**Tests.** `live_storage_daemons_that_all_miss_their_heartbeats_are_not_marked_down`, `a_reported_daemon_is_alive_for_as_long_as_it_greets` and `a_patient_session_gets_the_answer_of_a_daemon_that_stalls_for_seconds`.
`a_silent_storage_daemon_gets_longer_while_all_hosts_are_slow` now demands a grace of 60 s, where it demanded 10.
