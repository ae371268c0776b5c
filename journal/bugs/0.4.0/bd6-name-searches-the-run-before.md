# BD6. A search by name answered from the run before, and called that whole

**Found by** the tester of the clients, a model.

**How it showed.** A service was restarted, served a request, and lost its recorder before the first save. `events till --contains POISON` printed "No event fits" with status 0, and Python's search was empty. The pattern `till*` rightly failed.

**Cause.** A name was resolved among the saved runs only. The command saw the new run while it waited for the present, but passed on only a time.

**Fix.** Resolving a name also gives the times of later runs of that name that have saved nothing, from the same list, so that no first save can fall in between.
Every question then says that it is about the run before. A search or `leaks` that reaches into those times ends with 1, HTTP gives `unsaved_after`, Python raises `incomplete_search`, and the page shows a note.

**Cost.** A request that names a recording in its path, and not by its ID, reads the list of such runs from etcd.

**Tests.** `a_search_by_name_is_incomplete_while_a_later_run_has_saved_nothing`, in Rust and in Python, and the page's "a run says that a later one of its name has saved nothing".
