# M10 (K14). Without the store, nodes believed an etcd that had lost a deletion

**Found by** reading, and shown by the tester of leads.

**How it showed.** etcd and the gateways died just after a deletion and an unshare, and etcd came back from older disks. The removed reader read both recordings on every node.

**Cause.** After a gap, a node took "etcd has the last mark that I saw" for "etcd has lost nothing". The one node that knew better forgot it, and let the others vouch.

**Fix.** After a gap and without the store, a node needs proof that etcd has not restarted, or a voucher from a node that has such proof. A node that has seen a loss asks nobody, and makes the others compare again (at first by [ordering the rebuild](h1-cut-off-node-orders-rebuilds.md)).

| proof | verdict |
|---|---|
| None: 503 after every gap | Any election or stall during an outage of the store would stop all answers, and revoking with them. |
| The raft term | The script's etcd has the same term before and after. With a write in each term it would work, but every election would count as a restart. |
| A roll call of the nodes | The node that knows may be dead too. |
| **An idle stream to each member, which answers a probe** | Chosen. It ends with the member's process, and outlasts elections and pauses. Most members must answer. |

Only the last was built.

**Cost.** One more idle connection from each node to each member. If most of etcd restarts while the store is away, nodes answer 503 until the store is back, even to a revocation.
If all members are resumed from snapshots of their memory and keep their connections, only a node that saw the lost mark notices. A node of 0.2.0 still vouches without proof during an upgrade.

**Tests.** In the catalog's `trust.rs`: `an_etcd_that_has_restarted_is_not_believed_without_the_store`, `a_node_that_sees_a_loss_without_the_store_believes_no_other_node_and_stops_them`,
and for what must stay available, `a_paused_node_goes_on_without_the_store_and_one_member_of_etcd`.
