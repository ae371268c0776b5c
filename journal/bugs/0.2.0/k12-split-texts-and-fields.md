# K12. Some searches missed a split text, and `--field` named another customer

**Found by** a reading of the code.

**How it showed.** `ca` and `rd` in two reads were found by `--contains card`, but not with `--ignore-case`, `--whole-word` or `--matches`. After two pipelined requests, `--field` gave both replies to the second customer.

**Cause.** Expressions saw one event at a time, and so did the filters of words. A field took the latest match for the only one.

**Fix.** The scan of a block keeps each channel's latest bytes, and also matches where two events meet (`needle/seams.rs`). Filters get those words too. Sifting an answer and `--field` use the same hits.
To match an expression against the whole stream would change what `^` and `[^,]*` find in whole messages. So no match passes a line's end at the end of an event, or lengthens one that is complete. A value that is split in its middle is therefore still cut there.
Requests with different values and no reply between them give their replies the group `ann or bob`.

**Open.** Which request a reply answers depends on the protocol, so one that a later request overtakes gets that one's value. Counting replies was weighed: a reply may take any number of writes.

**Cost,** not timed. Such a search decodes each block's index twice, and matches up to twice for each event. Filters have a new version, and are made again by the next search.

**Tests.** `a_text_in_any_case_is_found_though_two_events_split_it`, `an_expression_does_not_join_whole_messages`, and those in `views/src/fields.rs`, of which `a_reply_that_a_later_request_overtakes_names_its_own_customer` is expected to fail.

**AF1 to AF4.** The tester of this fix found these, and all but the last are mended, with cases in the same tests:

- Any second match in a request renamed its reply, as in `ann or box1`. Now only one on a later line that begins alike counts, and `--within` takes each alternative. Requests on one line count as one, as they did before.
- A read that completed a split match lost its other matches.
- Where a scan began, the look back passed the ends of lines. And `.*` joined messages that end with no newline, so such an expression stays within one event again.
- A split match could go on for only 260 bytes.
- `\x22` made an expression count bytes. Now only `\x00` and escapes beyond ASCII do.
- `--whole-word 'card 7'` is not found in the events `foo`, `card` and ` 7`. That is meant: the stream has `foocard`, and a program that reads single bytes would otherwise have a boundary everywhere. The guide had said too much.
