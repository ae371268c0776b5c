# BA4. An end that nobody had read was never stored

**Found by** the tester of histories while etcd is lost.

**How it showed.** A query ended while the store was away, and its node was lost. Its recording was later deleted. At the next rebuild the query ran again, and failed with "the query's recording was deleted".

**Cause.** The transaction that ended a query dropped its pins, as if the end were safe. But the entry for the store was only in the node's memory, and only a reader would store it again.
A link could likewise come back as running, and then cancelled a later link of the same graph.

**Fix.** The transaction that ends a job now leaves a debt, as an owed answer does, and a query's pins stay. The node that ended the job settles the debt once the store has the end. A reaper finds any other within five seconds, stores the end, and only then lets the pins go.
These pins name no user. So a deletion or an expiry goes ahead, the folder is kept for the query, and a rebuild in between lets the query run again on it.
A link has a debt but no pin, since its graph goes with its recording anyway. Of two links of one graph that both come back as running, the later now goes on.

The debt has the form that 0.4.0 knows. A reaper of that release removes it without storing the end, which is no worse than before, and leaves no pin behind.

**Cost.** Each job but a quick query costs etcd two more reads and one more write, after its readers have been told. A flow writes its pins once more.

**Tests.** `an_end_that_nobody_reads_is_stored_though_its_node_dies_and_keeps_its_pin_until_then` and `a_link_whose_end_was_not_stored_does_not_cancel_a_later_one_in_a_rebuild`.
