# K5. Acknowledged queries vanish if all of etcd goes back (noticed now, and still open)

**Found by** the fault campaigns.

**How it showed.** Queries and tokens became unknown, nothing said so, and the next backup succeeded without them.

**Cause.** Only etcd has them, and they left no mark.

**Fix.** Each now asks for a mark, which nodes leave in turn, at most every two seconds. So the loss is noticed, and backups fail until an operator accepts it. The queries themselves are still lost. These ways to keep them were weighed, and none was built:

| way | why not |
|---|---|
| Store each query before it is acknowledged | The only whole cure, but P322 promises that a stalled store holds back no small answer. |
| Store it afterwards | It narrows the loss to seconds, but a rebuild must then restore a dozen keys for each query, and know which have since been cancelled or have expired. |
| Merge a later backup into an etcd that went back | P281 promises that `restore` refuses such an etcd. |

**Cost.** Up to one mark every two seconds, and a rebuild after such a rollback. A loss of only the last seconds can still go unnoticed.

**Tests.** `an_acknowledged_query_outlasts_a_rollback_of_all_of_etcd` asserts that the loss is noticed, and is expected to fail for the query itself.
