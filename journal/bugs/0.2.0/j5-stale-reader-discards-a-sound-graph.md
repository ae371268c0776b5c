# J5 and J11. A stale reader discards a sound graph

**Mended.** They broke P36 and P100. The reviewer of the design found both by reading. Nobody has shown either on a cluster.

**Cause.** A query that missed an object for the second time took the graph to be damaged, though the follower may rightly have deleted what its root needed.
A reader lost its hold after a stall of 2 s, or when the late delete of an earlier reading removed the key of the next.

**Fix.** Before a follower deletes anything, it notes in the record which roots stay whole. A graph is discarded only for a root that should be whole, and any other query is planned again, however often.
A generation is now random, since a deleted graph's successor began at 0 again. Each reading has its own key and its own lease of 10 s, and nobody deletes that key.

| not chosen | why |
|---|---|
| discard only if the root is still the newest | A live run's root changes every few seconds, so real damage would never count |
| check the newest root by a listing | It finds no object with wrong bytes |

**Deleted.** `has_replanned`, `refresh`, discarding by generation alone, and the delete of a reader's key.

**Cost.** A new field in the record, which 0.2.0 ignores. One renewal every 2.5 s for each reading.

**Later.** That fix let one failed read discard a whole graph, which a loaded store can cause. Queries and followers now read a second time before they call a graph damaged.
Real damage costs a query half a second more for that.

**Tests.** `only_a_root_that_should_be_whole_has_its_graph_discarded`, `a_query_whose_roots_keep_being_deleted_reads_the_newest_and_discards_nothing`. J11 later got `the_end_of_a_reading_leaves_the_hold_of_its_nodes_next`. The second read has no test yet.
