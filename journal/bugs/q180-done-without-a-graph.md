# Q180. A link ended as done, and there was no graph

**How it showed.** A link's coordinator was killed, and its planner went on and published. The graph was deleted, and a later request to link joined the link that still counted as running. Its successor said `done` at once.

**Cause.** The successor found the finished job at the planner, and nobody looked at the store again.

**First fix.** A link reads `state` before it ends. If there is none, that attempt fails as one that is worth repeating, and the next links anew (`Run::check_graph`).
That left a gap: a deletion and a request to link could both fall between that read and the write to etcd which ends the link.

**Second fix.** Joining a link and ending it are now decided in one place. A request that joins writes the link's key again, and the write that ends the link as done holds only if the key
is no newer than the link's last look at the graph. If it is newer, the coordinator looks again, and then ends the link or leaves it to a new attempt (`Coordinator::finish_link`).
A request that comes after the end finds the link ended, and is told of the graph or that it may ask again. Only a request that has found no graph joins, so joins cannot keep a link from ending.
On one machine the link's lock and a flag do the same (`Entry::try_end`).

**Tests.** `engine/engine/tests/exactness/main.rs` `a_link_whose_graph_is_deleted_before_it_has_ended_is_not_done`; `late_link_tests.rs` `a_request_that_joins_a_link_in_its_last_moment_gets_a_graph`, on one machine;
and `query_store_tests.rs` `of_joining_a_link_and_ending_it_as_done_only_the_first_counts`, against etcd. `links.rs` `a_link_that_was_joined_ends_as_done` runs the coordinator's part.
`query_store_tests.rs` `a_link_whose_graph_is_gone_at_any_later_look_is_not_done` runs its loop against etcd, and finds the graph gone. A whole node was tried by hand, with a pause put into `finish_link`: a second attempt made the graph each time.

**Cost.** One more read of the store for each link, and one write to etcd for each request that joins one. A link that was joined takes two more requests to etcd and one to the store.
The gap stays open while nodes of 0.1.0 take part.
