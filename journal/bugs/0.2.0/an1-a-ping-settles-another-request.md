# AN1. The reply to a ping is taken for a waiting request's (open)

**Found by** the tester of the clients.

**How it showed.** One connection had Ann's request, `PING`, `PONG`, Bob's request, Ann's reply and Bob's. `--field` gave Ann's reply to Bob, and `--within ann` listed nothing.

**Cause.** Only events that match the field count as requests, while every output counts as a reply.

**Weighed, and not built,** as it was found too late. Any input that ends a line could count as a request. That reads every input of those channels, and takes a request in several reads for several,
after which a long reply joins all customers between them.

**Test.** `a_request_still_waits_after_one_without_the_field_is_answered`, which is expected to fail.
