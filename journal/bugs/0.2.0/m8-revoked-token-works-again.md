# M8 (K17). A revoked token worked again

**Found by** reading, and shown by the tester of leads.

**How it showed.** `token revoke` succeeded while the gateways were down. etcd went back to older disks, and the token downloaded a recording.

**Cause.** After one second without the store, the revocation went to etcd alone, and the reply was the same as for a safe one.

**Fix.** A revocation now goes to etcd first, as pending, and then to the store with a mark. The reply is 200 only once that is done, and otherwise, after three seconds, 202 with `pending`.
The commands repeat it a few times, and then exit with 75. A repeat waits for the same revocation, so it ends on however slow a store. A token that has ended itself may repeat that one request.
No node takes back a revocation that it has seen. The first fix kept a pending one only in the node's memory: the script then passed by its exit status, but the token still came back.
So the node keeps it on its disk too (`unstored.rs`).

503 was weighed, and rejected: `token revoke --user` of 0.2.0 would stop at the first token and leave the others working, against P300.

**Cost.** A new status, and two more writes to etcd for each revocation. A *pending* revocation is still lost if etcd goes back and that node or its disk is lost too, both before the store returns.
The commands of earlier releases take 202 for 200, and so does the page's sign-out.

**Tests.** In the catalog's `trust.rs`, `a_revocation_needs_no_store_and_another_node_stores_it_later`. In the node, `a_revocation_without_the_store_outlasts_a_rollback_and_its_nodes_restart`,
which replaces the first fix's `a_pending_revocation_that_etcd_loses_is_stored_by_its_node`.
`a_revoked_token_stays_revoked_after_a_rollback_and_an_old_backup` is strict again: it delays the store, goes only by the reply, and rolls etcd back at once.
Its second reader saw that the node's memory alone would pass it, and the test of the status too. Both now also ask a new node.
