# S235. An ELF file's segments took memory that nobody counted, and slowed views

**How it showed.** A forged recording's ELF file had 1.25 million segments of one byte each. Opening it took a node's own process from 0.04 to 0.57 GiB, and a second user's to 1.0, where all open recordings have 0.34.
By reading, such a file could also keep its own view or explanation busy until the request's time limit.

**Cause.** A segment was charged nothing, and a part a quarter of the list that held it. To find an instruction's address, `Program` looked through all the segments.

**Fix.** Segments are charged before they are sorted. A program has one list of parts and one of instructions, and keeps only its executable segments, so each look-up is a binary search.

**Tests.** The two of `core/machine/tests/many_segments.rs`. Before the fix, one took 68 MiB within a limit of one, and the other had not ended after a minute and a half.

**Cost.** A recording weighs about 150 bytes more for each segment, of which a usual one has two or three.
