# AB1. Beyond 16 live runs a core, a run is never linked

**Mended.** It broke P100. The tester of the core found it.

**How it showed.** Of 18 nearly idle services on one core, two had no follower, and each query on those took 30 s.

**Cause.** A node adopted at most 16 runs a core, however idle they were.

**Fix.** The limit is gone. It bounded only the polls of etcd, since the scheduler bounds the work. So beyond 16 a core, followers that nobody waits for poll more seldom.

**Test.** `a_node_of_one_core_follows_many_quiet_runs`.
