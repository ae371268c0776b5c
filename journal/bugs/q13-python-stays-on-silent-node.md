# Q13. The Python client stayed on a silent node

**Seen.** With one node of three frozen, three threads gave up, and `explain` waited for a quarter of an hour.

**Cause.** Each failure turned the shared list of nodes by one, so three turned it full circle. A call's limit on silence also replaced the limit on connecting, and its patience counted from its start.

**Fix.** The current node changes only if it is the one that failed. Connecting has its own limit. A call that has waited for 2 s asks its node for `/healthz`, and leaves it after 10 s of silence. Patience counts from the first failure.

**Test.** `test_threads_that_see_one_node_fail_all_move_to_the_next` and `test_a_long_call_leaves_a_node_that_has_frozen`.

**Cost.** A thread for each call, which stays until its own time limit if the node is frozen.
