# Q136. A link's saved results stayed in the store

**How it showed.** A link that had lost two workers was cancelled. Its 13 `unfinished/` objects stayed, and a `DELETE` of the graph left them too. Another link left 7 though it was done.

**Cause.** Only a publisher's sweep removed them, and that may be skipped or fail.

**Fix.** The coordinator deletes them when the link has ended, and again ten seconds later, for tasks that were still writing. It also does so before it tries again in a full store.
A link may have no coordinator when it is cancelled or given up, so the node that does that deletes them in the same way.

**Test.** `cluster_queries/links.rs` `a_link_that_saves_its_results_makes_a_true_graph_and_leaves_none_of_them` and `nor_does_one_that_is_cancelled_while_it_has_no_coordinator`.
The full store and the link that is given up have none.

**Cost.** Two listings of the graph's folder for each link, and four for one that is cancelled. If the node that ends it dies just then, the objects wait for the next graph or for eviction. Like graphs, they count toward the store's fullness and against no user.
