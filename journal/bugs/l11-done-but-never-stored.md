# L11. A query was done, but its answer was never stored

**How it showed.** In a store that was 82% full, a stream sent `end`. Later readers got `answer_lost`, for good once the recording was deleted.

**Cause.** A reader gets `end` as soon as the answer's digest is in etcd, so that a stalled store holds nobody up. Nothing asked whether the store had room.
After three refusals, five minutes without the store or six lost coordinators, the query ended as `done` all the same, and its recording was unpinned.

**Fix.** Committing the digest makes the answer *owed*.

- It is committed only while the store takes large answers. Otherwise `end` waits for the parts, and the query may fail as `store_full`.
- An owed answer may use the room up to the last limit, which refuses all answers. Beyond that its parts wait in memory, and are read from there.
- No failure of the store and no loss of coordinators ends such a query. So it keeps its pin.
- A refused part that an earlier attempt has stored counts as stored.
- A lost answer that a full store will not take again is computed on demand for each reader.

An owed answer is still lost if computing it again fails three times, as on a damaged recording. Readers are then told `answer_lost`.

**Tests.** `stored_answers.rs`: `an_answer_whose_end_was_sent_is_stored_though_the_store_fills_up` and `a_full_store_gets_no_answer_promised_but_a_lost_one_is_still_read`.

**Cost.** In a store past the last limit, an owed answer's recording cannot be deleted until something else has been. Records that `0bf8981` left as done
with no answer are mended by their next reader, if the recording exists.

**Not chosen.** Turning an answer on-demand when the store is full. A `done` query would then depend on a recording that users are about to delete to make room.
