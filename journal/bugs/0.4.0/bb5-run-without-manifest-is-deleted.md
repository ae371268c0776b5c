# BB5: the cleaner deleted a held recording whose manifest was lost

**Who found it.** The tester of the store's metadata.

**How it showed.** The store lost one manifest, and etcd was rebuilt. The recording was in neither the list nor the rebuild's problems, and after `abandoned_upload_seconds` its chunks were deleted as an abandoned upload.

**Cause.** `doom_unacknowledged` took the lack of a manifest for proof that nothing was acknowledged. The stored label, which showed both the acknowledgement and the hold, was ignored.
The same test decided whether an upload is a second copy that may be dropped, whether it must make way for another, and whether it may be dismissed.

**Fix.** All four now ask `may_have_been_acknowledged`, for which any trace of a save counts: a manifest, a saved label, its pointer or a renewal. A folder that has a saved label and no manifest is named by every rebuild and every round of cleaning.
Dismissing such a run ends the wait for it and deletes nothing.

**Cost.** A listing and two reads more for each upload that is abandoned or merged. What is left of such a recording stays until it is repaired.

**Tests.** `a_recording_whose_manifest_is_lost_is_named_and_kept` and `a_live_run_whose_manifest_is_lost_is_kept_even_if_it_is_dismissed`, in the catalog's `lost_objects.rs`.
