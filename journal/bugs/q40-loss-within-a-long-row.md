# Q40. A loss within a long row was never reported

**How it showed.** It came with the fix of [S8](s8-long-row.md). A stored answer had lost a part in the middle of a long row, and its recording was deleted.
Each stream sent the row's beginning and broke, so clients asked again until they gave up, and never heard `answer_lost`. During a long repair they got silence in the same way.

**Cause.** No note can follow a part of a row, and the next stream found the loss at the same place.

**Fix.** The node remembers the place (`queries/broken_rows.rs`). A later stream that would reach it first reads that part. If it is still lost, the stream has the answer
repaired, or says `answer_lost`, before it sends any row. No client had to change.

**Test.** `stored_answers.rs` `a_part_that_is_lost_within_a_long_row_is_computed_again_or_reported`.

**Cost.** A reader may break off once on each node before it hears. The rows before the broken one can then be read only with `through=`.

**Not chosen.** A note within the row. A client that reads lines would take the two for one row.
