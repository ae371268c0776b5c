# Y1. A revocation by a node of 0.1.0 was undone by a restore

**Found by** the tester of the operator's tools.

**How it showed.** During an upgrade, an old node revoked a token. The store never got that, and the token worked again after a restore.

**Cause.** The loop that copies such changes looked for other editions in a list that holds only its own edition, and only after a query.

**Fix.** Every 8 s or so, one node in turn reads the whole list of members, and looks whether the tokens have changed since they were last copied. While editions differ it copies every few seconds,
and once more after the last older node has gone (`securing.rs`). The duty could not go by the nodes' places, since an old node may have the first.

**Cost.** One read of etcd every 4 s for each node, and one list of the members every 8 s for the cluster. An old node acknowledges before anybody can copy, so its last seconds stay at risk.

**Tests.** `an_idle_node_secures_the_changes_of_an_older_node_that_joins_later`.
