# X19. After a kill, no flow from the new run was complete

**Found by** the tester of real services.

**How it showed.** Each customer's connection was `unsaved` in the dead run.

**Cause.** The successor was sought among the other chosen runs, and so not in the asked one.

**Fix.** It is sought among all readable runs. A run that was replaced while it still ran is suspected only of its own addresses.

**Test.** `live_runs_on_a_cluster_name_who_got_a_value_or_say_that_they_are_incomplete`, and its twin for folders.
