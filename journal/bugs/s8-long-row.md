# S8. One long row filled its node

**How it showed.** Reading a row of 1.3 GB took a node of 4 GiB to 6.5 GiB, and the stream was silent for 15 s.

**Cause.** A stream gathered each row whole, and then copied it several times for JSON. Its charge was capped at half of a pool.

**Fix.** A node's `Cursor` passes on a row of over 256 KiB in pieces, and remembers how much of it has gone, so a change of source within a row shows no seam.
JSON and compact rows are converted piece by piece. No note is sent within a row: an error there breaks the response, and the client hears it on asking again.
The Rust and Python clients, the page and the checker already dropped an unfinished line.

A view needs its rows whole. It now pays for all of a row, and one that can never fit is `over_budget`, with the limit.

**Tests.** `cluster/answers/src/tests.rs` `a_long_row_is_passed_on_and_converted_in_pieces`; `http/queries.rs` `no_note_follows_a_part_of_a_row`;
`quota.rs` `a_view_pays_for_all_of_a_long_row_and_leaves_room_for_another_user`.

**Cost.** In the compact form, a long row that repeats the one before is spelt out again. A view refuses a row of over 1/256 of the node's memory, or 16 MiB if that is more.
