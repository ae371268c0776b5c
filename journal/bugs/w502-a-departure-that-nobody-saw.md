# W502. A large node is not awaited by a coordinator that never knew it

**Open.** It is what the fix of [Q500](q500-a-restart-of-the-only-large-node.md) leaves, and was found by reading that fix.

**How it shows.** The only large node restarts. A node that has coordinated nothing since either of them last started accepts work that fits only there. The work fails at once as `over_budget`, and a link stores `too_large`.

**Cause.** Only a coordinator reads the list of members, and the list keeps nothing of one that has left.

**What was weighed.** A node could wait 30 s after its first reading, but then work that fits nowhere would be slow to fail though nobody had left. A fix needs a record in etcd that outlasts
a member's lease and its orderly leaving. That has not been tried.

**Test.** `losses.rs` `so_does_work_whose_coordinator_has_never_heard_of_that_node`, which is expected to fail.
