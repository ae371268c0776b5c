# Q11. A failed query's parts kept the store full

**How it showed.** A query filled the store and failed as `store_full`. The store stayed full until the query expired.

**Cause.** Only a query that turned on-demand deleted its parts, and only if its coordinator lived to do so.

**Fix.** The transaction that ends a query with no stored answer also lists it under `leftovers/`. A reaper deletes the parts, and then that entry.
The coordinator does so too, after its last puts. Both first read in etcd that the query needs no parts, and both leave the trace.

**Test.** `stored_answers.rs` `the_parts_of_a_query_that_has_no_answer_are_deleted`.

**Cost.** One node reads etcd every two seconds. Parts that `0bf8981` left still go only when their query expires.
