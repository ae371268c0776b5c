# S193. Explanations have no place in a node's plan of its memory

**Open.** It was found by reading, and no fix has been tried.

**Cause.** [S190](s190-explanations-fill-the-node.md) bounds what one explanation holds in the front, such as 64 MiB for its trail's text, and a node makes four at once. `MemoryPlan` sets nothing aside for them.
So a node whose pools and executors are all full can pass its `memory`. Four trails alone would take 256 MiB, which is more than a node of 4 GiB has before its engine is at its least.

**Test.** `cluster/node/src/memory.rs` `the_plan_has_room_for_an_explanation` is expected to fail. It checks the plan's sums, and measures no process.
