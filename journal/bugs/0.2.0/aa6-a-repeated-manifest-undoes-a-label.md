# AA6. A repeated manifest undoes a later change of a label

**Found by** the tester of the histories.

**How it showed.** A saved run was uploaded again with `state=open`, and the node died before its reply. Its owner set `state=closed`. The repeat of the manifest set `open` again.

**Cause.** Each try of the merge passed the upload's labels on.

**Fix.** The transaction that passes them on also notes that in the upload. A new command does not resume such an upload, so its labels count.

The same tester saw a refusal for too many uploads with no `Retry-After` (AA4 d). It has one now.

**Test.** `a_second_copy_passes_its_labels_on_once_however_often_its_manifest_is_sent`. The header has none.
