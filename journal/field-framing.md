# `--field`: every possible value, or the user's framing

**Problem.** `--field` gave a reply the wrong customer, with status 0, in three ways: a request between two writes of a reply (K12), a ping that is answered while a request waits (AN1),
and several HTTP requests in one packet. The code counted writes as replies, and took a second match for a second request only if its line began alike. Two rounds had refined those guesses.

| option | result |
|---|---|
| Refine the count again | Request, write, request, write, write has two readings. No count tells them apart. |
| Use taint | In the reproduction Ann's reply has no request among its sources, and a leak to Bob would be called Ann's. |
| An event with no match gets all values so far | The first plan. It is still wrong for a packet with the end of Ann's request and the start of Bob's, and for a request whose field comes in its next packet. |
| **Every value of the connection, less later requests for a reply; exact with a framing** | Chosen. It is coarse on shared connections, and the command then says which option helps. |

**Thousands of values.** The old groups ended in `...` after four names, and such a group was within every value. Now all events of a connection share one list of values, and each has a length of it.
Beyond four, an event is counted under each value (`ann or ...`) by one pass of sums over the list, so every customer is named and `--within` is exact about who could be meant.

**Framing** is one pass over both directions. `httparse` reads heads and chunk sizes. A length on which servers may disagree (two lengths, or a length and chunks) ends the framing, and so does a reply with no length while another request waits.
HTTP keeps the exchanges before that point. Lines keep none, since a surplus reply may be any of the earlier ones. A request that gets no reply cannot be told from one that was still waiting at the end, so either ends the framing of lines.

Expressions for framing match lines, and not the stream, so that the result cannot depend on where packets end. Binary protocols therefore get only the default.

[The default was then made independent of how events cut a stream](bugs/0.3.0/fields-and-flows-tested.md).

**Cost.** The channels are searched to the end of the run, since a later packet may hold a request's value. A framing reads all their bytes on one thread.

**Tests.** Those of the guesses are gone, since they asserted that a later reply names *only* its customer: `a_reply_that_a_later_request_overtakes_names_its_own_customer`, `a_request_that_gets_no_reply_is_not_named_with_later_ones`,
`a_reply_to_one_of_several_requests_names_all_their_customers` and `a_reply_takes_its_field_from_the_latest_match_on_its_connection`. The two tests of split values became `a_field_is_read_though_events_split_it`.

## The last guesses

| guess | what replaced it |
|---|---|
| A message begins at the start of a line or of an event. | On a connection, a further reading has no anchors, and adds its values. If two of its matches overlap, as `ann` and `nn` do for `^\w+`, naming every suffix would say nothing, so the value is `(unknown)`, which every `--within` lists. |
| No match is longer than 64 KiB, or than 2 KiB across a seam of a framed body. | Both now use one scanner. It holds 1 MiB, and then says `(unknown)`. Holding everything would have refused questions about long connections. |
| A bare guest's channel with no early newline has whole messages. | It is read both ways. So `to=ann` before `to=bob` also reads as `annto`, unless a `$` says that values end with their events. |

The derived expression cannot see that `(?s)POST.*?to=(\w+)` has ended, since a longer text would fit too. Every long connection would then have been `(unknown)`. So once 4 KiB are unsettled, a lazy DFA says which matches have reached a dead state.

**One row stays, since nothing can decide it.** `to=ann noreply`, `to=bob`, a reply, `to=cy`, and two replies has the bytes and the order of AN1, in which three requests get one reply each. A framing of lines must be exact for AN1, so it is wrong for the other.
Giving every reply of a pipeline all of its values would mend this case, and end the use of the framing. It would still believe a late surplus reply that is followed by a missing one.
A second option that says "one reply each" would only give the same declaration another name.

Two tests had events that end in a value, and demanded the third guess. Their events now end with a semicolon, and `a_value_may_go_on_in_the_next_event_of_a_channel_without_lines` has the old input.
