# S15. No pool counted connections' buffers, or listings of the store

**How it showed.** Found by reading, and then in the tests below. Three requests that waited for their token's check held 12 MiB of bodies, and a user may have 1,024 connections. Requests for routes that need
no token counted nowhere on a user's connection, and each unread reply could repeat a path of 16 KiB. Every request for an upload listed all its chunks into memory, and the cleaner all tombstones.
Chunks of a few bytes took the store's space without making their user large.

**Fix.**

- `cluster/node/src/http/server.rs` stops reading a connection once 128 KiB have arrived while a body on it waits for its handler. Every request on a user's connection takes a place in a fair pool until its last byte has left.
- `Gateways::list` reads a page at a time. `cluster/catalog/src/listing.rs` uses chunks and tombstones as they arrive, and keeps at most 32,768 names of chunks. A folder is emptied in the same way.
- An object counts as at least 8 KiB, for its user's part of a filling store and for the pacing of writes.
- The block of the index that dates an upload is read within planning's 32 MiB. This has no test of its own.

**Tests.** `http/server/tests.rs` (both), `cluster/store/src/gateways.rs` `a_long_listing_is_read_as_it_is_used_and_misses_nothing`, and in the catalog's tests
`an_upload_with_very_many_chunks_is_resumed_and_saved_without_holding_all_their_names` and `tiny_chunks_make_a_large_user_by_what_they_take_of_the_store`. All five failed before.

**Cost.** A store must list keys in order, as S3 does. A resumed upload of more than 32,768 chunks sends the rest again. A slow check of one token holds up the other bodies on its connection.

**Still open.** Nothing limits a user's tombstones, which now cost the cleaner's time and the store's space but no memory: `the_tombstones_that_a_user_leaves_are_limited` is expected to fail. They have no owner,
a rebuild needs them, and a limit would have to refuse uploads for good. The connections' buffers are bounded but not in `MemoryPlan`, which has no room left on a node of 4 GiB:
`the_plan_has_room_for_what_connections_hold_unpaid` is expected to fail.
