# L28. `restore` overwrites newer keys

**How it showed.** Nodes run between the loss of etcd and `restore`. An idempotency key that made a query in that time, or the key of a running link, got its value from the backup again.
A repeated request would then have been answered with another query than the one that was acknowledged.

**The cause.** `restore` checked only for tokens and queries, and wrote every key without a condition.

**The fix.** It adds a key only if that is absent. The one exception holds no data: it tells the nodes to read the tokens again.

**The test.** `a_restoration_keeps_what_was_written_since_the_loss` (`etcd/backup.rs`). **The cost.** None.
