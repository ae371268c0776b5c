# W9. Pipelined replies got the wrong request

**Seen.** With two requests read before the first reply, `why` began at the second and missed the decisions about the first.

**Cause.** The request was taken to be the last input on the channel.

**Fix.** Inputs and outputs are counted on each channel, and every input since none was unanswered is a candidate. `why` and the page cover them all and take none for the request. `why` asks up to 64 queries in turn, and beyond that names the candidates and asks for `--request`. Once a channel has had more outputs than inputs, or will within 2^22 instructions, the outputs between two inputs count as one reply.

**Failed attempts.** Looking only at the inputs since the last output fails once a pipeline slides. Taking replies to come in order would bound the routing server's candidates far better, but fails for a request that is put off while others are answered. Refusing whatever one query cannot cover refused three quarters of that server's replies. Counting all outputs between two inputs as one on every channel leaves a pipelining client's requests ambiguous for good, and does not close the case below either.

**Still open.** A reply in parts can leave exactly the events of whole replies: request, part, request, part. Only "any earlier input" covers that, and it would cover the whole run for every server.

**Test.** `why_covers_every_request_that_a_pipelined_reply_can_answer`, and the other tests of `one_machine/requests.rs`. `a_reply_whose_parts_take_turns_with_requests_is_traced_to_its_own` is expected to fail.

**Cost.** Messages with no reply look like pipelined ones. There `why` lists more inputs and takes longer, and `request` is null in JSON. The routing server gets some requests in pieces. Of 1.7 million replies at 1e10 instructions, 26% need one query, 52% at most eight, and 7% over 64. A full query took about 18 core-seconds at 1e9.
