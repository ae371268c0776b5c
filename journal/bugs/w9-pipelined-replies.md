# W9. Pipelined replies got the wrong request

**Seen.** With two requests read before the first reply, `why` began at the second and missed the decisions about the first.

**Cause.** The request was taken to be the last input on the channel.

**Fix.** Inputs and outputs are counted on each channel, and every input since none was unanswered is a candidate. `why` and the page cover them all and take none for the request. If one question cannot, `why` names them and asks for `--request`. Looking only at the inputs since the last output was rejected: it fails once a pipeline slides. Counting cannot see a waiting request behind a reply that is sent in several outputs; nothing in the events can.

**Test.** `why_covers_every_request_that_a_pipelined_reply_can_answer`, and the other tests of `one_machine/requests.rs`.

**Cost.** Messages with no reply look like pipelined ones. There `why` lists more inputs or needs `--request`, and `request` is null in JSON. The routing server gets some requests in pieces: 59% of 81,613 listed replies had several candidates, and three of eight that were asked about needed `--request`.
