# W12. `expand` needed the deleted recording

**How it showed.** `results` read a stored answer whose recording was deleted, but `expand` and `GET .../ranges` said "there is no recording".

**Cause.** Each request for ranges looked up the first and last sink in the recording.

**Fix.** The first request saves those two in etcd, and all later ones use them (`queries/ranges.rs`). If the recording is gone by the first request,
they are the answer's first and last row. Nobody has been told another division then, so shards always agree. An on-demand answer is `answer_lost`.

**Test.** `stored_answers.rs` `a_stored_answer_is_divided_in_the_same_way_without_its_recording`.

**Cost.** One write to etcd for a query whose ranges are asked for.

**Not chosen.** Saving them with every query. That costs each a read of the recording's index, and does nothing for queries that are saved already.
