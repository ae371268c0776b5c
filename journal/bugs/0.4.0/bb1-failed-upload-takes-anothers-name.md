# BB1: a rebuild gave a service's name to another user's failed upload

**Who found it.** The tester of the store's metadata.

**How it showed.** Bob interrupted an upload under the name of Ann's service, between its manifest and its acknowledgement. After a rebuild the name was Bob's, and Ann's run had a suffix for good.

**Cause.** A rebuild entered folders in the order of their random IDs, and gave a name to whoever came first. A folder with no stored label ranked like an acknowledged one.

**Fix.** Three rules now keep an acknowledged name.

- Folders with no stored label are entered after all others, and are named as a new upload would be.
- Two stored labels can have one name, because etcd frees a name before the store hears of the renaming or the deletion. The claim that had it last gets it, in either order. The time is the label's version, or for a first label the time of its object. A stand-in for a lost label always loses.
  Keeping the old name taken until the store has the change would need no clock, but nodes of 0.4.0 free it at once, and their buckets may have such pairs already.
- A saved claim that cannot be entered yet, as when a chunk is missing, keeps its name from other users.

An interrupted upload still takes the name from an older run of the same owner, as it does at the cleaner's next round without any rebuild. A name means its owner's newest run.

**Cost.** One more read of etcd when a claim is first saved or is renamed.

**Tests.** `an_upload_that_was_never_acknowledged_takes_no_name_from_another_user` and its neighbours in the catalog's `rebuilt_names.rs`.
