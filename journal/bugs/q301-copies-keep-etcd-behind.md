# Q301. Once etcd had fallen behind, the nodes' repeats kept it there

**How it showed.** In two campaigns on 100 nodes, on a machine that was short of CPU, etcd's answers began to take a second or more, and went on so for two to three minutes. Leases ran out, its leader changed again and again,
and queries and links went from one coordinator to the next.

**Cause.** A call that has no answer after 250 ms is sent again every 100 ms, since an election loses requests. An etcd that is only slow so got nine copies of each call, or up to twenty. Each member logged some 400 slow reads a second.

**Fix.** A node notes how long its winning copies took. While that is long, the third copy and later ones wait twice as long, up to a second (`etcd/src/failover.rs`). The second still goes after 250 ms, so a silent member is passed over as soon as before.

**Test.** `failover.rs` `a_slow_etcd_is_not_flooded_with_copies`: nine copies before, and two now. In ten minutes of the same campaign, at a higher load, etcd then kept its leader. That is one run, and does not prove the cause.

**Cost.** If etcd loses its leader just after it has been slow, a call may end up to 1.8 s later than it did, since one of the copies goes to the lost member. The new leader renews all leases.
If two of five members freeze just then, a renewal may be late once, and its query changes coordinator.
