# AG8. A live run that a quota refused counted as unrecorded

**Found by** the second tester of the histories. It broke P112 and P264, with no fault.

**How it showed.** At `recordings_per_user`, flows and searches were `complete` without a service whose recorder kept asking to upload.

**Cause.** Only a run with an open upload was a newcomer, and a refusal left no trace.

**Fix.** A spool's request is entered as a waiting run before the upload is tried, so a store that hangs is covered too (`waiting.rs`). After a refusal the store gets a copy, and a mark.
The run is a newcomer until it has a folder, or has not asked for `abandoned_upload_seconds`.

**What is left.** No quota counts these, so a user has at most 256, and 8 with one name and the same labels. A run beyond those is still unseen.

**Cost.** Four more calls to etcd and one to the store at a live run's start, and one more read for each list.

**Tests.** All of `tests/catalog/waiting.rs`. They check the list of newcomers, and not a flow. The tester's script was lost, and was not run again.
