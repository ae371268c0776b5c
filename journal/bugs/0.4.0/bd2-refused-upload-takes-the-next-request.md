# BD2. `--framing http` gave Bob's bytes to Ann after a refused upload

**Found by** the tester of the clients, a model.

**How it showed.** Ann's upload asked for `100-continue` and got 403, so her body was never sent. Bob's request followed on the same connection, and was given to Ann alone.

**Cause.** The framing read the next request as the missing body.

**Fix.** After a final reply to a request that is still holding its body back, the client may send that body or not. So any further bytes of its end the framing, from that request on.

**Cost.** The rest of such a connection gets every value that it could have.

**Test.** `the_request_after_a_refused_upload_is_not_taken_for_its_body`.
