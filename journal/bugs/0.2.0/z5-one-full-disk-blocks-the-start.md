# Z5. One full disk among etcd's three kept the cluster down after a blackout

**Found by** the tester of the store.

**How it showed.** The full member had to lead, or was named as second, and tried for ever. The others waited.

**Cause.** Only a crash of the daemon counted against a member, and this one failed before its daemon started.

**Fix.** After any failed start, the guard tries a write to its disk. Without room it reports total damage, so that it is [passed over](z2-restart-spreads-etcd-damage.md), and draws a new ticket, so that its leader names another second.

**Test.** `who_moves_and_how` has only the rule. A full file system needs root, and was tried for a leader, a second and a monitor.
