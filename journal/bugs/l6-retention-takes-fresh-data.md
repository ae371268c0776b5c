# L6. Retention deleted fresh and live data

**How it showed.** An upload was deleted seconds after its acknowledgement, and an idle run while its recorder lived.

**Cause.** Only a new length began the age again. A repeated upload adds none, and an idle recorder sent nothing. Also, the cleaner read its clock before the
claims, so it could date a claim from before its acknowledgement.

**Fix.** Every acknowledgement passes `acknowledge`, which rewrites the folder, so an expiry that is under way fails. A new upload of a saved claim also stores
a new version of the label, and etcd begins the age again when it adopts one, so the renewal outlasts a rollback.

The client sends heartbeats for as long as a recorder holds its store, at the period that the node asks for. A killed recorder's run expires as before.

**Tests.** `rollback.rs` `an_upload_that_is_acknowledged_again_is_young_again_even_if_etcd_forgets_that` and
`heartbeats_keep_an_idle_run_and_only_while_they_come`; `always_on.rs` `an_idle_run_expires_only_once_its_recorder_is_gone`.

**Cost.** One write to etcd for each acknowledgement, and a request and a write every ten seconds for each recorder. A recorder of 0.1.0 sends no heartbeat, and
one that is cut off for the whole retention looks dead.
