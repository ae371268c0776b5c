# DB3: a recording whose whole folder was lost vanished without a word

**Who found it.** The tester of the catalog's fixes.

**How it showed.** The store lost all of `recordings/UPLOAD/` of a held recording, and kept its label. After a rebuild no problem was named, and a search passed for whole.

**Cause.** A rebuild looked only at the claims that had a folder, a tombstone or an entry in etcd.

**Fix.** A stored label counts too. Such a claim is named, awaited and kept, like one that has lost only its manifest.

**Cost.** Whoever has removed a recording's folder from the bucket by hand must now dismiss that recording.

**Test.** `a_claim_of_which_only_the_label_is_left_is_named_and_awaited`, in the catalog's `unentered.rs`.
