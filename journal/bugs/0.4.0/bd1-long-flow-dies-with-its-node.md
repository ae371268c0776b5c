# BD1 and BD15. After a minute, one node's death ended `--across` and `explain`

**Found by** the tester of the clients, a model.

**How it showed.** Both commands had waited for over 60 s when their node was killed. They ended at once with status 1, while another node served. Python gave an explanation up in the same way at a second death.

**Cause.** Each is one long request. The Rust client counted its minute for retries from the request's start, and Python's from the first failure, so the time that a healthy node spent on the work used it up.

**Fix.** The time for retries begins anew after an attempt that a node has worked on for long: over 20 s for these two requests in Rust, and over a minute in Python. That happens at most ten times, since the request may be what stops the nodes.
A flow is a saved query, so it also gets the ten minutes that other answers get.

**Cost.** A command that waits for a flow gives up on a dead cluster after ten minutes, and not after one.

**Tests.** `a_long_request_outlasts_nodes_that_die_after_minutes_of_work`, and Python's `test_a_long_call_outlasts_nodes_that_fail_after_minutes_of_work`. Both use a simulated clock.
