# Q413. A recorder hung if it repeated the end of a damaged run

**How it showed.** A tester of the fix of [L310](l310-a-lost-chunk-lost-the-end-of-a-run.md) found it, on the running system. The store had lost earlier chunks of a run, and the answer to its last manifest was lost or late.
The end was kept, but each repeat was `incomplete_upload`, and the recorder went on trying for twenty minutes.

**Cause.** The repeat was taken for the upload of a copy, which is asked for the chunks that are missing.

**Fix.** It is `damaged_run`, like the first answer, unless an upload of a copy has resumed that folder ([Q512](q512-a-copy-hid-that-an-end-was-kept.md)).

**Test.** `mending.rs` `the_end_of_a_run_is_kept_though_an_earlier_chunk_is_lost_or_cut_short`, which had accepted any error.

**Cost.** None.
