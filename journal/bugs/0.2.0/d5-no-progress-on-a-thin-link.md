# D5. A backlog makes no progress over a thin link

**Found by** the tester of the clients.

**How it showed.** At 20 Mbit/s, 346 MB passed and 2 MB were stored.

**Cause.** The first chunk that a node had no room for cancelled all that were under way.

**Fix.** Those are finished, and only then does the sending fail. The script's 140 MB then took 66 s and 144 MB.

**Not mended.** `upload` and `download` of a folder, which the tester saw fail at 5 Mbit/s.

**Test.** `a_chunk_that_is_under_way_is_not_given_up_because_another_fails`.
