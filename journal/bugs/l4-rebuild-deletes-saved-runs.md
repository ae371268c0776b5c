# L4. A rebuild deleted saved runs

**How it showed.** After etcd was lost and a copy of a held run was uploaded under its name, the rebuild buried the original with its lengths.

**Cause.** The rebuild entered a lost claim as an open upload, and finished it as a client would. That found a twin, and dropped the upload as a second copy.

**Fix.** `restore` is a path of its own, which only enters things. An upload is dropped only by `doom_unacknowledged`, which needs the store to have no manifest
of it. That also covers an etcd that was rolled back to when the upload was open, which a special stage for strays would not.

**Tests.** `rollback.rs` `a_rebuild_keeps_a_run_that_was_uploaded_again_meanwhile`.

**Cost.** Both claims stay, and take their space. What 0.1.0 buried has been emptied, and cannot come back.
