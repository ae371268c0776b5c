# L412. A run that had no length yet when etcd was lost was never saved

**How it showed.** A tester of the core promises found it, on the running system. etcd was lost and restored before a recorder's first checkpoint. From then on each of its requests was `forbidden`, so the whole run was lost.
An administrator's run was saved, but with no owner, name or labels.

**Cause.** `label.json` was written only with the first manifest. So the rebuild found a folder of chunks, and gave it to nobody.

**Fix.** The label is stored before the upload's ID is given out. A folder that has no chunk yet now comes back too.

**Test.** `rollback.rs` `a_run_that_has_no_length_yet_keeps_its_owner_and_name`.

**Cost.** One more write to the store for each upload. A recorder's takes another before that, so that its tries at a store which takes no writes do not use up its user's open uploads.
