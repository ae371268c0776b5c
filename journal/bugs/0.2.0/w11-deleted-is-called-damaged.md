# W11. A recording that was deleted under a command was called damaged

**Found by** the tester of the clients.

**How it showed.** "The recording is damaged: chunks/... is missing".

**Cause.** The client turned `unknown_recording` into a missing object.

**Fix.** It becomes `Error::Deleted`, which `ui` gives as `unknown_recording`. Python raises the code that a search's failure has.

**Test.** None yet.
