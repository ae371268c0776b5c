# CB2. A TLS client's first request never reached the guest

**Seen.** The tester of the clients saw it at every connection to a guest that greets and then computes, and once in about 2,000 connections to an echo server. The bug came with TLS, after 0.4.0.

**Cause.** The last read of a handshake can take the request out of the socket too. The text then lay in the TLS library, and no event said so.

**Fix.** After any step of a handshake, the connection counts as one that may have input.

**Test.** `a_request_that_comes_with_the_end_of_the_handshake_is_read_with_no_further_event`.
