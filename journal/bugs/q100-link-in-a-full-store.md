# Q100. A link in a full store ended as `store_failed`, after five minutes

**Seen.** From 70% the store takes no graphs. A link was then made again and again, and its error said that the store was out of reach.

**Cause.** The engine reported every failed write of a graph as `Unavailable`. So the coordinator tried again, and the planner also left out the worker that had written.

**Fix.** A write for which there is no room is `Failure::StoreFull`, and ends the link as `store_full`. It is tried again only while evicted graphs are still making room.

**Test.** `a_link_in_a_full_store_says_that_it_is_full`.

**Cost.** One more kind of failure in the nodes' protocol. A link no longer waits five minutes for somebody to make room.
