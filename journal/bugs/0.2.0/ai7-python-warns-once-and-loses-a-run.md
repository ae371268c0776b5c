# AI7. Python warned of only one partial search, and lost a live run

**Found by** the tester of the recorder and the clients.

**How it showed.** Of three searches that missed an unsaved text, two gave an empty list with no sign. A run that was opened by name and first used two minutes later was `unknown_recording`.

**Cause.** `warnings.warn` shows a text once for each place. The name gave a fresh length, which the cluster drops after 32 saves unless a request names it.

**Fix.** The warning keeps no registry, so it always shows, and filters still apply. `Client.recording` names a fresh length at once, which costs one request. So does `contrail events` for each later run of a pattern, which has no test.

**Tests.** `test_every_partial_search_warns`, `test_a_fresh_length_is_named_at_once_so_that_the_cluster_keeps_it`.
