# K37. After a blackout the cluster waits for every etcd and monitor host (open)

**Found by** a reader of the manual.

**How it shows.** One such host that stays dead keeps the cluster down, until an operator replaces it or runs `accept-loss`.

**Cause.** [The rejoin guard](../../rejoin-guard.md) compares all logs.

**No fix keeps the promise that no write is lost while fewer than half of the disks are bad.** Of 2f + 1 members, a write is acknowledged by f + 1. Let f of those return on old disks, and the last be the one that is missing.
The members that are present then hold exactly what they would if the write had never been made. To go on without the missing one would lose it, so only somebody who knows that no disk is old may decide that.

**Test.** `the_monitors_serve_after_a_blackout_though_one_stays_dead`, which is expected to fail.
