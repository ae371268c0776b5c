# BA2: a deletion that spanned a rebuild removed a recording under a running query

**Who found it.** The tester of histories while etcd is lost.

**How it showed.** A node was paused with a `DELETE` under way, and etcd restarted. The node woke when the rebuild had entered the recordings and not yet the queries. The recording was deleted under its owner's running query.

**Cause.** The deletion believed that a recording with no pins has no query. Its conditions were on revisions that it had read after waking, so they held. The era was checked only after the handler had run.
An upload or a renaming could likewise take a name that was not entered yet.

**Fix.** Every handler, and every round of cleaning, runs in `between_rebuilds`. In that scope each change of the catalog has three more conditions: the era in which the work was let in, the newest mark that the node has seen, and a job that is no running recovery.
The era alone is not enough. A new etcd is in era 0, like a cluster that was never rebuilt, and some recoveries begin no era. A rebuild's own changes hold only in its era, so that a paused one cannot go on in the middle of the next.

The scope is a task-local value. A second kind of `Catalog` for requests was the alternative, but handlers could still have reached the node's own, and the tasks that check etcd would have inherited the conditions from whichever request began them.

**Cost.** Up to six more comparisons in each transaction, and one more transaction on each node after the job has changed.

**Tests.** `a_deletion_that_stands_still_at_any_step_passes_no_query_in_a_rebuild` and its neighbours in the catalog's `write_guard.rs`.
