# S6. A removed reader read later chunks

**How it showed.** Through his own copy of a run's first length, a former reader fetched chunks of later ones by guessing their hashes.

**Cause.** A chunk was served from any folder that had the length, and the owner's has the later chunks too.

**Fix.** `read_chunk` serves only what the length's manifest names, and refuses all else alike without asking the store for it.

**Tests.** `identity.rs` `a_former_reader_gets_no_chunk_of_a_later_length_through_his_copy`.

**Cost.** A node reads a manifest at the first request for one of its chunks, two at a time, and keeps 32 MiB of names.
