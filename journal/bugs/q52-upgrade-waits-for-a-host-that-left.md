# Q52. A rolling upgrade waited for a host that had left

**Seen.** Under 0.1.0 a storage host handed over its copies and left. The first storage host to be upgraded then waited for it, though the store was healthy.

**Cause.** Only supervisors of monitors, and of daemons that had joined, noted that all groups were active. Storage hosts are upgraded first, so nobody had, and
the whole history counted.

**Fix.** A daemon that would have to wait beside running ones first asks the groups itself.

**Test.** `a_daemon_joins_a_store_that_serves_without_waiting_for_a_host_that_has_left`.

**Cost.** While a daemon waits, each of its tries asks the groups.

**Not covered.** After an upgrade by a full stop no group can be asked, so such a store may wait once for `accept-loss`. It says so, and loses nothing.
