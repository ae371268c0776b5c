# K6. Lengths are acknowledged over a chunk that has rotted (mended for small runs)

**Found by** reading.

**How it showed.** In a store of one's own, a chunk gave other bytes though nothing had written it. Every later length was acknowledged, and nobody was told.

**Cause.** A chunk was hashed once after each write, and never again.

**Fix.** With `durability = "vouched"`, each lasting length has up to 64 MiB, or 256, of its chunks hashed again, in turn. A bad one stops all acknowledgements until a copy mends it, and the recorder says so.

**Cost.** Up to 64 MiB of reads for each length, which is 2 MB/s for each busy run.

**Second fix.** Lengths were acknowledged even over rot that a query or a download had already met. A node that reads a wrong chunk of a growing run now leaves a notice beside it, and the next length hashes that chunk first.

**Not mended.** In a larger run, rot that nobody has read is found only in its turn: within 13 hours for 100 GB. No fix is possible there. Only a read shows rot, and to read all of such a run every 30 s would take 3 GB/s, and more as it grows.

**Test.** `a_chunk_that_rots_with_no_write_stops_the_acknowledgements`. `rot_that_a_reader_has_met_stops_the_next_acknowledgement`. What is left: `rot_in_a_large_run_stops_the_very_next_acknowledgement`.
