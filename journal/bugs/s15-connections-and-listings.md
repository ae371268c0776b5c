# S15. No pool counted connections' buffers, or listings of the store

**How it showed.** Found by reading, and then in the tests below. Three requests that waited for their token's check held 12 MiB of bodies, and a user may have 1,024 connections. Requests for routes that need
no token counted nowhere on a user's connection, and each unread reply could repeat a path of 16 KiB. Every request for an upload listed all its chunks into memory, and the cleaner all tombstones.
Chunks of a few bytes took the store's space without making their user large.

**Fix.**

- `cluster/node/src/http/server.rs` stops reading a connection once 32 KiB have arrived while a body on it waits for its handler. Every request on a user's connection takes a place in a fair pool until its last byte has left.
- `MemoryPlan` sets aside what all connections can hold: their buffers, which are now limited for TLS and HTTP/1.1 too, their unpaid bytes and their requests. A request with a long head counts as several.
  HTTP/2 never gives back what it took for a burst of streams: an idle connection that had carried 1,000 at once kept 1 MiB. So a connection pays for its greatest width until it closes.
  The plan also has the names of chunks, and the compressed copies of borrowed parts, for which a node's writers now share 32 MiB.
- `Gateways::list` reads a page at a time. `cluster/catalog/src/listing.rs` uses chunks and tombstones as they arrive, and keeps at most 32,768 names of chunks. A folder is emptied in the same way.
- An object counts as at least 8 KiB, for its user's part of a filling store and for the pacing of writes.
- The block of the index that dates an upload is read within planning's 32 MiB. This has no test of its own.

**Tests.** `http/server/tests.rs` (all), `cluster/answers/src/tests.rs` `writers_share_the_memory_for_compressed_copies`, `cluster/store/src/gateways.rs` `a_long_listing_is_read_as_it_is_used_and_misses_nothing`, and in the catalog's tests
`an_upload_with_very_many_chunks_is_resumed_and_saved_without_holding_all_their_names` and `tiny_chunks_make_a_large_user_by_what_they_take_of_the_store`.

**Cost.** A store must list keys in order, as S3 does. A resumed upload of more than 32,768 chunks sends the rest again. A slow check of one token holds up the other bodies on its connection.
The engine of a 4 GiB node has 1.7 GiB, where it had 2.5. So that large nodes keep what they had, their cache of chunks in memory is 1/64 of it and not 1/40, and they have half as much for a view's long rows
and for answers that linger. Over HTTP/1.1 a request's head has at most 32 KiB.

See also [tombstones](s15-tombstones.md).
