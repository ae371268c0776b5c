# Q136. A link's saved results stayed in the store

**How it showed.** A link that had lost two workers was cancelled. Its 13 `unfinished/` objects stayed, and a `DELETE` of the graph left them too. Another link left 7 though it was done.

**Cause.** Only a publisher's sweep removed them, and that may be skipped or fail.

**Fix.** The coordinator deletes them when the link has ended, and again ten seconds later, for tasks that were still writing. It also does so before it tries again in a full store.

**Test.** `cluster_queries/links.rs` `a_link_that_saves_its_results_makes_a_true_graph_and_leaves_none_of_them`. The case of the full store has none.

**Cost.** Two listings of the graph's folder for each link. If the coordinator dies just then, or the link is cancelled while it has none, the objects wait for the next graph or for eviction. Like graphs, they count toward the store's fullness and against no user.
