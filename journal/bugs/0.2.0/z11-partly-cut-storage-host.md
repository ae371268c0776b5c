# Z11 and K25. One cut link stopped uploads and reads

**Found by** a reader of the code (K25), and shown by the tester of the store.

**How it showed.** With one link cut between two storage hosts, or between one and both gateways, everything waited and all were `ready`.

**Cause.** Ceph needs three reporters to mark a daemon down, and gateways report nothing.

**Fix.** Each storage supervisor opens a connection to its peers and a gateway every 2 s, and reports who is out of reach (`cuts.rs`). After 6 s the referee sidelines the daemon at which all cuts end,
under the same proof of three other copies as for a slow one. It returns when its own calls get through.

Fewer reporters would have brought back the false alarms on starved machines, and would not have covered the gateways. A kernel accepts a connection however starved its programs are.

**The rest.** Two cuts with no common end, and a link that passes only small packets, still stopped writes. So did one cut beside a dead host, since no third copy may be sidelined.

- A call now also sends one full packet, and fails if the other kernel does not acknowledge it.
- A group's daemons talk only to its leader. So the ends of a cut that sidelining does not cure get a primary affinity of 0, and keep their copies. Without a common end, one daemon is sidelined if at most two ends are then left.

With more cuts than that, some group may have no member that reaches all the others. No choice of leaders helps then.

**Cost.** One daemon is out of service while the cut lasts.

**Test.** `the_daemon_is_blamed_at_which_every_cut_ends`. It was named `a_daemon_is_blamed_only_if_every_cut_ends_at_it`, and its one case that demanded the bug has moved to
`without_a_common_end_one_is_blamed_only_if_each_group_is_then_sure_of_a_leader`. And `a_link_that_passes_only_small_packets_is_a_cut`. A real cut needs root: the strikes `cut-link:storage` and `partition-store:storage`.
