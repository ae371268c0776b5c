# Q53. A store at Ceph's limit never copied again

**Seen.** Once recovery was stopped for deletions (L14), it stayed stopped when a host was added or came back.

**Cause.** It went on only below 90%, and without copying no object moves to the further host. Also, the flag was set before the limit was raised, and
only the raised limit was ever undone. A supervisor that died between the two could leave the flag for good (read, not run).

**Fix.** `ceph/reserve.rs` notes how many hosts the store has when it stops. While it has more, and no daemon is at the raised limit, copying goes on.
The limit is raised first, and the flag follows from the map at every step.

**Test.** `a_store_at_cephs_own_limit_copies_again_while_it_has_a_further_host`.

**Cost.** If one further host is not enough, copying can use up the deletions' room, and the store needs another.

**A way that does not work** (reasoned, not run). Taking turns between copying and deleting: each turn could fill the fullest daemon further.
