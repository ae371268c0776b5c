# BD12. With no framing, a pipelined form got the name `annPOST`

**Found by** the tester of the clients, a model.

**How it showed.** Ann's form ended with her name, and Bob's request came before her reply. That reply was in the group `annPOST or bob`, and `--within ann` listed nothing.
A value that a chunk's size splits was cut short in the same way, which was found by reading.

**Cause.** A connection was matched as one text, and again in pieces that end where the other side speaks. Neither has the end of a pipelined body, or joins chunks.

**Fix.** While a connection could be HTTP, each body is also matched by itself, with its chunks joined. That only adds values.
The report proposed to try every event's end as a value's end. That would miss two requests in one packet, and make `an or ann` of every name that packets split.

**Cost.** Bodies are searched twice. In another protocol, a value that nothing separates from the next pipelined message is still read too long.

**Tests.** `a_value_is_found_without_a_framing_though_it_ends_a_body_or_chunks_split_it`, and a sixth protocol in `the_true_value_is_among_those_of_every_event`.
