# I11. A damaged follower that takes the lead spreads its damage (open)

**Found by** the tester of the fix for [H2](h2-etcd-sends-the-leaders-damage.md).

**How it showed.** A sector went bad on one follower of etcd, and the other lagged. The leader was restarted. The damage reached all three, and an acknowledged query gave 500.

**Cause** (read). Only the leader examines itself while a member is behind. The damaged follower wins the election, and etcd sends its database to the one that lags.

**Not attempted yet.** It has no test.
