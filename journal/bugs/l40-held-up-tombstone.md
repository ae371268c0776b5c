# L40. A tombstone that was held up across a rollback buried acknowledged data

**How it showed.** A node dooms a folder in etcd, to delete it, expire it or drop it as abandoned, and is frozen. etcd is rolled back. The folder is held, or saved,
or grows, and that is acknowledged. The node wakes and writes its tombstone, and the folder is emptied.

**Cause.** A tombstone is final, and rested on one earlier look at etcd. The store has no conditional writes.

**Fix.** A notice in the store comes before every tombstone, and a folder is entered again if the store has a newer label than was doomed.
A claim's first version is now 1 and is stored, so that this also covers an upload that was taken for abandoned.
At first etcd said whether a notice was in time. That left gaps, and [L41](l41-held-up-expiry.md) replaced it by a vote in the store.

A deletion also used to succeed if etcd had lost the folder in the middle of it. Now only a tombstone is success.

**Tests.** `held_up.rs`, which pauses each kind of removal at each of its steps.

**Cost.** A removal takes one more write and two more reads of the store, and an acknowledgement two more requests. A node of 0.1.0 ignores notices, and writes none.

**Other ways.** One tombstone that names the version it buries is not enough: a late write of a label or a manifest would make it void after the deletion had returned.
