# N2. After a 503 the connection closed unannounced

**Found by** the tester of read errors.

**How it showed.** An HTTP/1.1 client's next request failed.

**Cause.** The reply was written before the draining took effect.

**Fix.** It has `Connection: close`.

**Test.** The step `a_refusal_over_http_1_says_that_its_connection_closes` in `upgrades.rs`.
