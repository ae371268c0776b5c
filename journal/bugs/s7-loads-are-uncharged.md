# S7. Programs and manifests are loaded uncharged

**How it showed.** On a node of 4 GiB, 80 queries about recordings with large programs took the front to 6.5 GiB. So did 126 chunks of one byte, sent to a saved recording with a large manifest.

**Cause.** Each load had the whole pool as its limit, and any number ran at once. A recording that had left the cache but was in use counted nowhere. `put_chunk` read and parsed the manifest for each chunk.

**Fix.** One ledger (`cluster/catalog/src/shelf/ledger.rs`) counts recordings that are being loaded, in use or kept. Whoever opens one pays before the load, and until the last clone is dropped.
A user holds no more than stays free, and the pool has room for two of the heaviest. A new query or view that finds no room is `busy`. An accepted one waits.

Nothing waits while it holds a recording's room, so nothing deadlocks; views did at first ([Q159](q159-views-wait-for-each-others-repairs.md)). A worker's task opens no recording in the front at all: it gets a store of the chunks that the manifest names, and its executor loads the program
within the task's reservation. A large answer or an on-demand read no longer keeps its recording open between look-ups. `put_chunk` uses the shared list of a recording's chunks.

**Tests.** In `cluster/catalog/tests/catalog/memory.rs`: `recordings_that_are_in_use_stay_within_the_memory_for_open_ones` (it failed before), `a_user_whose_share_is_full_holds_up_no_other_and_no_task_and_then_has_a_turn`,
`only_a_few_recordings_are_loaded_at_once_and_heavy_ones_still_open` (24 before), and `stray_chunks_for_a_saved_recording_share_one_reading_of_its_manifest` (20 readings before).

**Cost.** A heavy recording is read up to three times when it is opened, and one user loads three recordings at a time. The heaviest that a node opens is 1/160 of its memory, where it was 1/64; it is still at least 128 MiB. See also [S156](s156-two-users-fill-the-shelf.md).

**Attempts that failed.** Limiting only the loads left the recordings in use uncounted. Refusing to open one more would have failed the tasks of accepted queries, and letting those wait would have let one endless query
on a heavy recording stop every other on its workers.
