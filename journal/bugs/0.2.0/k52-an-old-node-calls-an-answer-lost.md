# K52. A node of 0.1.0 calls a newer node's answer lost (open)

**Found by** reading.

**How it shows.** During an upgrade from 0.1.0, an old node says `answer_lost` of a new node's stored answer, if its recording has been deleted. It can also [end a link with no graph](../q180-done-without-a-graph.md).

**Cause.** To 0.1.0, any index but its own is damaged. It then computes the answer again, which needs the recording.

**Weighed, by reading 0.1.0's code. Nothing was built.**

| remedy | why not |
|---|---|
| An index that makes the old node say `unavailable`, so that its client moves on | Every way in which its `Answer::open` can fail is `Lost` |
| Clients that ask a second node | They are upgraded last |
| Storing text while an old node runs | That brings back the old writer for good, and an answer that fits only as sets would no longer be stored |
| Refusing to run beside 0.1.0 | P286 promises that upgrade |

**Test.** `a_node_of_the_first_release_does_not_take_a_new_answer_for_damaged`, which is expected to fail. It puts a new index to the check of 0.1.0, and runs no old node. The link with no graph has no test, since that fault is wholly in the old program.
