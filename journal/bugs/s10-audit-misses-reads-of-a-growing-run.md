# S10. The audit misses reads of a growing run

**How it showed.** One checkpoint after a reader had downloaded a live run, `contrail audit --recording NAME` showed none of those reads, and the reader's list had lost the owner's query.

**Cause.** An entry and a query name one length, and the filter and the list knew only the newest.

**Fix.** An entry names the claims that hold its recording, which all lengths of a run share, and the filter goes by them. For a deleted run the command first finds the claims in the log itself.
The list of queries asks which folders hold each query's length. A query keeps the claims that its recording had, for the reads of its answer that come after the run's deletion.

**Test.** `cluster_queries/always_on.rs` `reads_and_queries_of_a_run_are_still_found_once_it_has_grown`, whose list was empty before.

**Cost.** Entries and saved queries have a new field, `claims`. A node reads etcd once in two seconds for each recording in use.

**Not covered.** Entries from before the fix have no claims. Nor have reads of a link's status, or of an older query, after the run's deletion. They are found by their own length's ID, or by their user.
