# S7. Programs and manifests are loaded uncharged

**How it showed.** On a node of 4 GiB, 80 queries about recordings with large programs took the front to 6.5 GiB. So did 126 chunks of one byte, sent to a saved recording with a large manifest.

**Cause.** Each load had the whole pool as its limit, and any number ran at once. `put_chunk` read and parsed the manifest for each chunk.

**Fix.** `Shelf::open` loads eight recordings at a time, each within an eighth of the pool, and a heavier one again by itself. The loading thread holds the turn, so a dropped request frees nothing early.
`put_chunk` uses the shared list of a recording's chunks.

**Tests.** In `cluster/catalog/tests/catalog/memory.rs`: `only_a_few_recordings_are_loaded_at_once_and_heavy_ones_still_open` (24 before), and
`stray_chunks_for_a_saved_recording_share_one_reading_of_its_manifest` (20 readings before).

**Cost.** A heavy recording is read twice when it is opened.

**Still open.** A recording that has left the cache but is in use counts nowhere: `recordings_that_are_in_use_stay_within_the_memory_for_open_ones` is expected to fail. Refusing to open one more is
no fix by itself, since a worker must open whatever an accepted query needs. The charge has to be made at admission, to the user who asks.
