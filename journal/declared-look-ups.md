# Look-ups that a program declares

**The problem.** A Python service multiplied a wrong weight by a right rate, and `sources` named only the rate. CPython parses digits through a table that lacks `const`, and shares one object for each small integer.
A value from a gzipped feed had no sources, since zlib builds its tables on the heap. `index` follows all of these, but blames most of the input.

| option | why not |
|---|---|
| Treat a page that is never written as constant | Whether it is ever written is known only at the end of the run, so an answer would change as a run grows. And zlib's tables are written. |
| Patch each program | Four lines mend CPython, but every other program keeps the bug. |
| Declare ranges of code only | It suits zlib. In CPython the small integers are read all over the interpreter, and in declared code every pointer to the heap brings in the history of the allocator. |
| **Declare ranges of addresses. A load is followed if it lies in one, or reads from one** | Chosen. One rule covers functions and tables. |

**What the kit declares.** All of `.data`, since a variable with a first value is usually a table, and an address within it depends only on the index. Not `.bss`, where buffers lie, whose offsets depend on the lengths of all earlier messages.
So CPython is built unmodified. Only loads are followed: with stores, each byte that `inflate` writes would also carry the lengths of all before it.

**A wrong guess.** We took zlib's pointers for clean. In the fourth tutorial a price first had 35 sources, among them another customer's tonnes. CPython's allocator picks a pool by a size, so its pointers carry earlier requests, and `inflate` loads through them.
The kit's `malloc` already cleans its sizes. Doing that at each of CPython's allocations would cost about a hundred instructions, so `python/zlib.c` cleans the pointers once for each call of zlib. The price then had its 3 true sources.

**What it cannot do.** An unpacked byte blames the compressed message from its start. That is what the data says: the shift that finds a code depends on the lengths of all earlier codes.

**No old answer changes,** since the ranges are in a section that no earlier program has. The ELF file is part of a recording's ID, so summaries and graphs need no further key.

**Cost.** The mark is a spare bit of a load's unused `rs2`, so an instruction still takes eight bytes. Native code already compared each address with the end of the constants, and now compares it with the end of the last table.
Only a load from below that end pays for a search.

**Pointing to a look-up that was not followed.**

| option | why not |
|---|---|
| A new kind of sink, the base registers of loads, with a ranking like that of `why` | Nearly every pointer to the heap is tainted by something, and the loads that matter may lie anywhere before the output. It would be a second question over the whole run, and still a guess. |
| Ask every `sources` again under `index`, and show the difference | That blames most of the input, and can take minutes where `table` took a second. |
| **`explain` finds a path under `index`, and lists the accesses on it that `table` does not follow** | Chosen. Each is a real access, with its line and its table, and the tracer already had the address. |

The cuts are kept beside the folded path, since a parser's look-up is usually inside a loop that folding hides. The command searches by itself only within 2^28 instructions.
What is left is that the user must suspect the input. An empty answer says how to ask.

**Tests.** The property tests of native code, watches, the engine, blocks, growing runs and explanations give their random guests random ranges. `logging_under_table_with_declared_look_ups` also demands that the ranges often change the answer. `one_machine/look_ups.rs` has the kit.
