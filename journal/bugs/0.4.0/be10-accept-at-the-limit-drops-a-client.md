# At the limit of descriptors, `accept` dropped a client

**Found by** the tester of the recorder.

**How it showed.** A server with a limit of 16 descriptors lost one client for each `EMFILE`. Linux keeps them waiting.

**Cause.** The kit took the client from the queue before it looked for a free descriptor.

**Fix.** It looks first, and again after a wait. Services must be linked again.

**Test.** `a_client_keeps_its_place_when_accept_finds_no_descriptor`.
