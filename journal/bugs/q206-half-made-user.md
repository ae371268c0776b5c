# Q206. A store's user that was half made kept the gateways from ever serving

**Read, then seen** with the state made by hand. Every gateway stayed at `the gateway answers 403 Forbidden`, so the founding never ended. There was no data yet.

**Cause.** `radosgw-admin` writes the user, and then the entry that leads to it from its key. If it was killed between the two, the next attempt found the user by its name, and took it for whole.
A power cut could always do that, and since [Q203](q203-a-tool-keeps-the-monitor-down.md) so can the end of the first monitor.

**Fix.** The supervisor looks the user up by its key, as a gateway does. If it can neither make nor find it, it removes it and tries again (`pools.rs`).
That happens only while the gateways have no key, and Ceph refuses to remove a user that has a bucket.

**Test.** `a_user_that_was_half_made_is_made_again`.

**Cost.** None.
