# K35. A starved store marks live daemons down (mended up to a silence of 10 s)

**Found by** our own tests, [at a load of 500](../../test-suite.md#too-many-clusters-at-once).

**How it showed.** We moved a whole cluster to one core, beside busy loops, for 45 s at a time. With 15 or 40 of them no daemon was marked down. With 100, two were, after 3 and 4 s of silence.

**Cause.** The monitors gave a silent daemon 2 s unless supervisors had switched them to 10. For that, half of the storage supervisors had to complain, and the referee had to read it. All of them were starved too.

**Fix.** The default is turned round (`referee.rs`). The monitors wait 10 s. Only while a daemon is reported as silent, and the referee has just seen most of three others answer quickly, do they wait 2 s. With 100 loops, none was marked down in two runs.

**Cost.** One or two frozen daemons are still marked down after 2.5 to 3 s. If a monitor freezes with them, it took 4.9, 9.9 and 10.1 s, where it had taken 4.6 to 6.1.

**Left.** A daemon that is silent for over 10 s is marked down. Nothing outside it can tell that from a frozen machine, which must be passed over before a node's request gives up.
Ceph's abort after such an alarm did not show in these runs. Neither has a test.

**Test.** `a_silent_storage_daemon_gets_longer_before_any_supervisor_has_noticed_the_starvation`, which failed before.
