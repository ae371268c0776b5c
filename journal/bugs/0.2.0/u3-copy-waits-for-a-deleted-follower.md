# U3 and M4. Queries on the copy of a deleted run wait for its follower

**Mended.** It broke P22, P38 and P40. The tester of queries and the tester of the review's leads found it at the same time.

**How it showed.** Each query on the copy took 30 s, and nodes disagreed on its graph's state. The tester of access later showed that the owner of such a copy could delete the graph of another's run (AA5).

**Cause.** A node kept the deleted run as the length's, and announced it under the copy's claim. The adopting node found another run there and retired the stream, which no waiting query was told.

**Fix.** A run is known by its claim. Whatever announces, describes or deletes a stream reads the length's oldest claim and that claim's run from etcd.
Only the planning of queries uses a remembered run, which lasts 10 s and is replaced by each such read. A waiting query asks again every 2 s while the tip stands still, and so also learns of a fork or a deletion.
A run's follower is shown only to that run's readers.

**Deleted.** `stream_of`, the waiter's memory of the generation that it had announced, and the cache's two ways of forgetting.

**Cost.** Two small reads of etcd every 10 s for each recording in use on a node, and three more for a graph's status.

**Test.** `runs_that_share_lengths_each_have_their_own_graph`.
