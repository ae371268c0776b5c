# AM2: `backup --accept-loss` before the nodes start accepts nothing

**Found by** the tester of the operator's tools, in one run with a control. With the nodes down and etcd emptied, the command exits with 0. After the nodes' start a saved query is unknown, a token is refused, and the next backup fails.

**Cause,** from reading. `back_up` notes the acceptance only if `LOST_KEY` exists, which the nodes write later. It is the twin of [Y10](y10-restore-before-the-nodes.md).

**Open.** No fix was attempted, and it has no test.
