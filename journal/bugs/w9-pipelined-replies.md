# W9. Pipelined replies got the wrong request

**Seen.** With two requests read before the first reply, `why` began at the second and missed the decisions about the first.

**Cause.** The request was taken to be the last input on the channel.

**Fix.** Inputs and outputs are counted on each channel, and every input since none was unanswered is a candidate. `why` and the page cover them all and take none for the request. `why` asks up to 64 queries in turn, and beyond that names the candidates and asks for `--request`. Once a channel has had more outputs than inputs, or will within 2^22 instructions, the outputs between two inputs count as one reply.

A reply in parts can leave exactly the events of whole replies: request, part, request, part. So `why` and the page also replay the last 2^26 instructions, if the channel had an earlier input in them, and stamp each value that the guest makes
after an input of that channel. Copies keep their stamps. If the reply's bytes, address, length or channel were made after an earlier input, and no earlier reply has used them, that input is a candidate too (`views/src/put_aside.rs`).
This only adds candidates. Of 30 replies each of SQLite, Duktape and the routing server at 2e8 instructions, it added some to one.

**Failed attempts.** Looking only at the inputs since the last output fails once a pipeline slides. Taking replies to come in order would bound the routing server's candidates far better, but fails for a request that is put off while others are answered. Refusing whatever one query cannot cover refused three quarters of that server's replies. Counting all outputs between two inputs as one on every channel leaves a pipelining client's requests ambiguous for good, and does not close the case below either.

The reply's taint sources do not help: a verdict that a branch chose has none. Nor does the call stack, since parts from two places look like replies of two kinds. Neither can take a candidate away, because a request
that is read in pieces may be decided on in its first piece and leave no byte in the reply. So the routing server's cost stands.

Counting also the earlier values that the last turn's *decisions* read was built and tried, for the case below. It added candidates to 14 of those 30 replies of SQLite and 20 of Duktape, all of which answer at once.
Any server that keeps state does that, so it tells nothing, and it still misses a flag that each turn polls.

**Still open.** If the parts take turns with requests, and the guest keeps only a flag or a number from which it makes the reply later, `why` starts too late. So it does if a reply was put aside over 2^26 instructions ago, or while another channel was served.
The recording cannot settle the first: the very same run is that of a server on which one request sets a flag and the next reads it. Only "any earlier input" covers both, and then `why` would ask for `--request` on nearly every long connection.
The line under a reply of `sources`, `sinks` and `explain` only counts, since a replay for each listed reply would take seconds.

**Test.** `why_covers_every_request_that_a_pipelined_reply_can_answer`, `a_reply_whose_parts_take_turns_with_requests_is_traced_to_its_own`, the other tests of `one_machine/requests.rs`, and `web/tests/same-answers.spec.ts`.
`so_is_one_of_which_only_a_flag_was_put_aside` is expected to fail.

**Cost.** Messages with no reply look like pipelined ones. There `why` lists more inputs and takes longer, and `request` is null in JSON. The routing server gets some requests in pieces. Of 1.7 million replies at 1e10 instructions, 26% need one query, 52% at most eight, and 7% over 64. A full query took about 18 core-seconds at 1e9.
The replay for what was put aside starts at a checkpoint, and took 0.9 to 1.8 s on those three guests, on a busy machine. `GET .../replies/NUMBER` makes it too, unless `last_only` is given, and the page makes it twice for one question.
