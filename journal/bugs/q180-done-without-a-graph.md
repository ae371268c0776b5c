# Q180. A link ended as done, and there was no graph

**How it showed.** A link's coordinator was killed, and its planner went on and published. The graph was deleted, and a later request to link joined the link that still counted as running. Its successor said `done` at once.

**Cause.** The successor found the finished job at the planner, and nobody looked at the store again.

**Fix.** A link reads `state` before it ends. If there is none, that attempt fails as one that is worth repeating, and the next links anew (`Run::check_graph`).

**Test.** `engine/engine/tests/exactness/main.rs` `a_link_whose_graph_is_deleted_before_it_has_ended_is_not_done`.

**Cost.** One more read of the store for each link.

**Still open.** A deletion and a request to link that both fall between that read and the write to etcd which ends the link are still told `done`,
if the link ends over a quarter of a second after the request. Sooner than that, the request itself fails and can be repeated.
`contrail link` is not misled by that: it asks again after each link, until it is told of a graph.
`late_link_tests.rs` `a_request_that_joins_a_link_in_its_last_moment_gets_a_graph` is expected to fail. It holds up that read's reply on one machine, which has the same gap.
