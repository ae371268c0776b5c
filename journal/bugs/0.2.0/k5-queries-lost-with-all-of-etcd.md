# K5. Acknowledged queries vanished if all of etcd went back

**Found by** the fault campaigns.

**How it showed.** Queries and tokens became unknown, nothing said so, and the next backup succeeded without them. After a restore, a query that had been `done` or `cancelled` ran again.

**Cause.** Only etcd had them, and they left no mark.

**First attempt.** Each asked for a mark, so that the loss was at least noticed. Nothing came back.

**Fix.** [A ledger](../../../docs/internals/catalog.md#the-metadata-log): each change goes to the node's disk before its reply, and to the store within seconds. A rebuild enters what etcd lacks.

| way | verdict |
|---|---|
| Store each query before it is acknowledged | The only whole cure, but P322 promises that a stalled store holds back no small answer. |
| One object for each query, written afterwards and deleted with its answer | The simplest. But quick queries come by the thousand a second, and must expire without the store. |
| Merge a later backup into an etcd that went back | P281 promises that `restore` refuses such an etcd. |
| **Rounds of entries, by way of the node's disk** | Built. |

The hard part is to tell a query that etcd has lost from one that has expired. Tombstones would be lost with etcd too. So the rule of expiry is applied to the entry itself, which makes entering harmless at any time.
Sessions are left out: their groups and refresh tokens change, and a user can sign on again.

**What stays open.** A query is lost if etcd goes back *and* its node's disk is lost before the store has the round. By P322 its reply cannot wait for the store, so only a further node's disk could narrow that.

**Cost.** A new folder in the bucket, with about as many bytes as etcd has for queries. A reply waits for one more write to the kernel, or for half a second if the disk hangs.
A node with new queries makes two puts and two commits every two seconds, and reads each record once more. Nothing was timed. Whoever can write to the bucket can now forge a token.

**Tests.** `an_acknowledged_query_outlasts_a_rollback_of_all_of_etcd` was expected to fail. It now passes, with the node destroyed and with the store away. `queries/ledger_tests.rs` compares every key after a rollback.
`the_first_list_after_a_rollback_or_a_loss_of_etcd_is_whole` asserted this very loss, and now asserts that the query is back.
