# AC4. Python and HTTP searched an unsaved time, and found nothing

**Found by** the tester of upgrades and clients.

**How it showed.** A search of one cut-off run for a time after its last save gave no event and no warning.

**Cause.** Only the command and the search of many runs looked at the known span.

**Fix.** The last page of a search has `unsaved_after`, and Python warns of it. The span of a single run also ended where a namesake began, so `Lifetime` now has that time apart from the run's end.

**Cost.** A search of an unfinished run whose `to` is after its last event lists the user's recordings for each page.

**Test.** `nothing_is_complete_while_a_backend_is_cut_off_or_after_its_disk_has_filled`, `test_a_search_warns_that_it_reaches_past_what_is_saved`.
