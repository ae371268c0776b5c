# D5. A backlog makes no progress over a thin link

**Found by** the tester of the clients.

**How it showed.** At 20 Mbit/s, 346 MB passed and 2 MB were stored.

**Cause.** The first chunk that a node had no room for cancelled all that were under way.

**Fix.** Those are finished, and only then does the sending fail. The script's 140 MB then took 66 s and 144 MB.

**A folder's upload** had a loop of its own, which failed once a chunk had been crowded out for five minutes. Both now share one. A chunk that found no node while others got through is sent again, with one lane fewer.

That was not enough. At 5 Mbit/s an upload of 70 MB, which needs 112 s, had not ended after 300 s and 173 MB. A log of its failed attempts showed two causes.
Refused chunks were tried twice a second, and each took the link until its refusal arrived. And health checks got lost on the full link, so half-sent chunks moved to another node.

**Second fix.** A large body that has been refused three times pauses twenty times as long as its last try took. One that is under way leaves its node only once that has lost every race for as long as the body had been under way, or for 5 s.
The upload then took 130 s and 74 MB (one run each). The cost: a chunk that has been under way for seconds leaves a frozen node up to 5 s later.

**Test.** `a_chunk_that_is_under_way_is_not_given_up_because_another_fails`.
For a folder, `chunks_that_are_crowded_out_on_a_thin_link_get_their_turn`.
`a_body_that_is_half_sent_leaves_only_a_node_that_keeps_losing`. The pause has none.
