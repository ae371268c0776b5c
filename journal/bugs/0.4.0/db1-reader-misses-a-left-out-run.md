# DB1: a reader's search passed for whole without a run that a rebuild had left out

**Who found it.** The tester of the catalog's fixes.

**How it showed.** Ann shared a live run with Bob, and the store failed on its label during and after a rebuild. Ann's search was incomplete, but Bob's said that it had searched everything.

**Cause.** For a live run, the list of awaited runs preferred the open folder to the note that the claim was left out. That folder had only the first label, which is private.

**Fix.** The note always wins. If it has no label, the run is awaited by everyone, without its name.

**Cost.** Until the label can be read, every user's search is incomplete, as for an uploaded recording.

**Test.** `a_run_whose_label_cannot_be_read_is_awaited_by_everyone_and_keeps_its_name`, in the catalog's `unentered.rs`.
