# K12. Some searches missed a split text, and `--field` named another customer

**Found by** a reading of the code.

**How it showed.** `ca` and `rd` in two reads were found by `--contains card`, but not with `--ignore-case`, `--whole-word` or `--matches`. After two pipelined requests, `--field` gave both replies to the second customer.

**Cause.** Expressions saw one event at a time, and so did the filters of words. A field took the latest match for the only one.

**Fix.** The scan of a block keeps each channel's latest bytes, and also matches where two events meet (`needle/seams.rs`). Filters get those words too. Sifting an answer and `--field` use the same hits.
To match an expression against the whole stream would change what `^` and `[^,]*` find in whole messages. So no match passes a line's end at the end of an event, or lengthens one that is complete.
Requests with different values and no reply between them give their replies the group `ann or bob`.

**Overtaken replies.** Requests and replies are counted now (`fields/overtaking.rs`). A plain count would name a request that never gets a reply with every later one. So a request counts as waiting only if its channel later has a reply too many.
That takes a second search to the end of those channels, which is made only once some request is owed a reply. Of over four alternatives the newest are named, and `--within` takes a group that ends in `...` for anybody's.

**Values that are split in their middle** are completed from the connection's next events, unless the other side has spoken between them, or the next begins a match of its own.

**Open, with no fix possible.** Request, write, request, write, write is both a reply in two parts that the second request interrupts, and a second reply in two parts. Only the protocol tells. To name both customers would join all who share a connection whose replies have a head and a body.
To name both only where a request is followed by more writes than the one before it was weighed, and not built. It would pass the open test, but join customers wherever a long reply follows a short one, and still miss a long reply that a short one interrupts.

**Cost,** not timed. Such a search decodes each block's index twice, and matches up to twice for each event. Filters have a new version, and are made again by the next search.

**Tests.** `a_text_in_any_case_is_found_though_two_events_split_it`, `an_expression_does_not_join_whole_messages`, and those in `views/src/fields.rs`, of which `the_rest_of_a_reply_that_a_request_interrupts_names_its_own_customer` is expected to fail.

**AF1 to AF4.** The tester of this fix found these, and all but the last are mended, with cases in the same tests:

- Any second match in a request renamed its reply, as in `ann or box1`. Now only one on a later line that begins alike counts, and `--within` takes each alternative. Requests on one line count as one, as they did before.
- A read that completed a split match lost its other matches.
- Where a scan began, the look back passed the ends of lines. And `.*` joined messages that end with no newline, so such an expression stays within one event again.
- A split match could go on for only 260 bytes.
- `\x22` made an expression count bytes. Now only `\x00` and escapes beyond ASCII do.
- `--whole-word 'card 7'` is not found in the events `foo`, `card` and ` 7`. That is meant: the stream has `foocard`, and a program that reads single bytes would otherwise have a boundary everywhere. The guide had said too much.
