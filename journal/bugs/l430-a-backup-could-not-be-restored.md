# L430. After one restore, the backups of the next week could not be restored

**How it showed.** A tester of the operator's procedures found it, on the running system. After a restore that had lost 127 or more queries, each later backup was taken without an error,
but `restore` failed on it with `too many operations in txn request`. The tokens and queries since the first loss were gone. It came with the fix of [S110](s110-answers-of-lost-queries-stay.md), and was not in `0bf8981`.

**The cause.** The reaper notes lost queries 128 to a write, which is all that etcd allows. `restore` never split a write, and adds two operations of its own.

**The fix.** `restore` splits any write that passes its limits on a batch, in keys or in bytes. The format is the same, so the files that exist can be restored.

**The test.** `a_write_that_passes_the_limits_of_one_transaction_is_restored` (`etcd/backup.rs`). **The cost.** None.
