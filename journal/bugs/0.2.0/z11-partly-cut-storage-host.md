# Z11 and K25. One cut link stopped uploads and reads

**Found by** a reader of the code (K25), and shown by the tester of the store.

**How it showed.** With one link cut between two storage hosts, or between one and both gateways, everything waited and all were `ready`.

**Cause.** Ceph needs three reporters to mark a daemon down, and gateways report nothing.

**Fix.** Each storage supervisor opens a connection to its peers and a gateway every 2 s, and reports who is out of reach (`cuts.rs`). After 6 s the referee sidelines the daemon at which all cuts end,
under the same proof of three other copies as for a slow one. It returns when its own calls get through.

Fewer reporters would have brought back the false alarms on starved machines, and would not have covered the gateways. A kernel accepts a connection however starved its programs are.

**Left.** Two cuts with no common end, and a link that passes only small packets, still stop writes.

**Cost.** One daemon is out of service while the cut lasts.

**Test.** `a_daemon_is_blamed_only_if_every_cut_ends_at_it`. A real cut needs root: the strikes `cut-link:storage` and `partition-store:storage`.
