# L40. A tombstone that was held up across a rollback buried acknowledged data

**How it showed.** A node dooms a folder in etcd, to delete it, expire it or drop it as abandoned, and is frozen. etcd is rolled back. The folder is held, or saved,
or grows, and that is acknowledged. The node wakes and writes its tombstone, and the folder is emptied.

**Cause.** A tombstone is final, and rested on one earlier look at etcd. The store has no conditional writes.

**Fix.** `burying.rs` first writes a notice with the folder's version and length, and sends the tombstone only if etcd still has the doom after that. So any tombstone
on its way has a notice from before the rollback, which the next change finds, and which dooms the folder again. A notice that the folder has passed is removed.

The doom itself can be held up too, and reach an etcd that has lost an acknowledgement. So a folder is entered again if the store has a newer label than was doomed.
A claim's first version is now 1 and is stored, so that this also covers an upload that was taken for abandoned. What is left is L41.

A deletion also used to succeed if etcd had lost the folder in the middle of it. Now only a tombstone is success.

**Tests.** `held_up.rs`, which pauses each kind of removal at each of its steps.

**Cost.** A removal takes one more write and two more reads of the store, and an acknowledgement two more requests. A node of 0.1.0 ignores notices, and writes none.

**Other ways.** One tombstone that names the version it buries is not enough: a late write of a label or a manifest would make it void after the deletion had returned.
