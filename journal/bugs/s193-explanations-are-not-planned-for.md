# S193. Explanations had no place in a node's plan of its memory

**How it showed.** Found by reading. [S190](s190-explanations-fill-the-node.md) bounded what one explanation holds in the front, such as 64 MiB for its trail's text, and a node makes four at once.
`MemoryPlan` set nothing aside for them, so a node whose pools and executors were all full could pass its `memory`.

**Fix.** An explanation holds less: it keeps a trail's legs and not its text, and a job has at most 2,048 requests. It charges what still grows (`app/explain/src/memory.rs`): its trail, a batch of searches, its path,
and each finding before that is gathered. It has 4 MiB of its own, and borrows the rest from a pool of 48. The plan has those 64 MiB from the views ([S194](s194-views-hold-more-than-is-planned.md)).

**Tests.** `cluster/node/src/memory.rs` `the_plan_has_room_for_an_explanation`, which failed before, and `only_a_large_explanation_needs_the_pool`. The charges are estimates from the structures: no test measures a process.

**Cost.** An explanation of over half a million legs, or with a finding of over 5 MiB, is `over_budget`, also on one machine. One of over 30,000 legs or sites can be `busy` midway, if other large ones have the pool.
