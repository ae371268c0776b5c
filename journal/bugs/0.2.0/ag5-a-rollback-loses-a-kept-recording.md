# AG5. A rollback lost a deleted recording that a query still needed

**Found by** the second tester of the histories. It broke P48 and P281.

**How it showed.** A recording was deleted under another user's query, and etcd went back to before the query. The ledger brought the query back, and it failed as `unknown_recording`.

**Cause.** The store's notice of kept lengths was read only for a folder that etcd did not know at all. For any other, "etcd has no pin" passed for "no query runs".
The notice also came after the tombstone, and had at most 120 lengths.

**Fix.** Every deletion that etcd learns from the store reads the notice (`kept.rs`). That is written before the tombstone, only grows, and names the queries too. The folder waits until etcd has all of them again, or for a week.
To wait only for the end of the rebuild would miss a query that is still on the disk of a node which is down.

**Cost.** A few more reads of etcd for each deletion, and one more small object for a kept folder.

**Tests.** Both of `tests/catalog/kept.rs`. They enter the query as the ledger would. The tester's script was lost, and was not run again.
