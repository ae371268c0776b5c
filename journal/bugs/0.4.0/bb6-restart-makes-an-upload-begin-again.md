# BB6: after a rebuild an interrupted upload began again

**Who found it.** The tester of the store's metadata.

**How it showed.** Half of an upload had arrived. After `cluster down` and `up`, the rerun sent everything, and the first half stayed beside it for a day.

**Cause.** A rerun finds its folder by the recording's ID, and only etcd had that.

**Fix.** The upload's first label has the ID too. So an upload of a cut-short folder that goes on across a rebuild also stays an upload, and does not become a live run.

**Cost.** None to speak of. An upload that a node of 0.4.0 began still begins again.

**Test.** `an_interrupted_upload_resumes_after_a_rebuild`, in the catalog's `rollback.rs`.
