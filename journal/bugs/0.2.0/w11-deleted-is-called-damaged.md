# W11. A recording that was deleted under a command was called damaged

**Found by** the tester of the clients.

**How it showed.** "The recording is damaged: chunks/... is missing".

**Cause.** The client turned `unknown_recording` into a missing object.

**Fix.** It becomes `Error::Deleted`, which `ui` gives as `unknown_recording`. Python raises the code that a search's failure has.

**Test.** `a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept`, at its end.
