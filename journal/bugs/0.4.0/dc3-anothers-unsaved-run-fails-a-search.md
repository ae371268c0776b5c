# DC3. Another user's unsaved run made searches fail

**Found by** the tester of the fixes to answers and access, a model. The fix of BD6 had caused it.

**How it showed.** Bob's recorder asked for Ann's name `till`, and was killed before its first save. Searches of `till` then ended with 1 for whoever could see both runs.

**Cause.** Any later run that asked for the name was taken for its successor, though a name stays its owner's.

**Fix.** The list gives the owner of each run that has saved nothing. The commands, the nodes, Python and the page pass over those of other owners. A run whose owner is unknown still counts.

**Cost.** The list has one more field.

**Tests.** `a_search_by_name_is_incomplete_while_a_later_run_has_saved_nothing`, in Rust and in Python.
