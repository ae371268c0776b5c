# D5. A backlog makes no progress over a thin link

**Found by** the tester of the clients.

**How it showed.** At 20 Mbit/s, 346 MB passed and 2 MB were stored.

**Cause.** The first chunk that a node had no room for cancelled all that were under way.

**Fix.** Those are finished, and only then does the sending fail. The script's 140 MB then took 66 s and 144 MB.

**A folder's upload** had a loop of its own, which failed once a chunk had been crowded out for five minutes. Both now share one. A chunk that found no node while others got through is sent again, with one lane fewer.

**Not mended.** That was not enough. At 5 Mbit/s an upload of 200 MB, which needs 320 s, had not ended when it was stopped after 464 s and 260 MB, on 460 connections (one run). Chunks seem to be begun again whenever their connection is dropped. No test shows that.

**Test.** `a_chunk_that_is_under_way_is_not_given_up_because_another_fails`.
For a folder, `chunks_that_are_crowded_out_on_a_thin_link_get_their_turn`.
