# Making the guests as hard as they claim

All times were taken on a busy machine, with the interpreting logger.

**Skew.** The aim is a phase that costs ten times more to analyse. It was measured by logging and
sealing 3e8 instructions of a 1e10 run, inside the phase and outside it (1.4 to 2.6 s), in 3 GiB.

| the rebuilding | unions an instruction | seconds |
|---|---|---|
| one parity page, 4,096 stripes | 1.22 | 9.6, 11.6 |
| two parity pages, 4,096 stripes | 1.98 | 60.9, 61.8; it passed the budget and became 8 epochs |
| two parity pages, 1,024 stripes | 1.98 | 9.3, 9.6 |
| **two parity pages, 2,048 stripes** | 1.98 | **14.6, 17.7** |

I expected the rate of unions to set the cost. How many stay live matters more. The ordinary phase
makes 0.001 unions an instruction, so the ratio should grow as replay gets faster.

**Blow-up.** A running sum would leave every union live, but a graph that contracts chains or merges
equal sets could fold it away. The guest averages neighbours instead, in rows of 64 to 4,096 cells:
sets soon become equal in short rows and stay different in long ones. GCC's unrolling of the first
loop added two moves to every cell; a loop over two cells needs none. A plain mark-and-sweep count
(`crates/app/workload/tests/hard_cases.rs`) finds 0.332 live unions an instruction.

**Compactor, learner and mixer.** Guests written by others showed that the first five were too kind: `skew` sends almost
none of its unions, and no guest moved its whole heap. Three choices keep the new guests hard for a clever engine too.

- The compactor hashes every word that it moves. Hashing only each record's checksum would leave one union for a record in place of about 150.
  Its store grows with the square root of the run, because every checkpoint holds all of it: 63,000 keys at 1e11.
- The learner has one model, not one for each tenant, so every weight soon depends on most ratings. Only one request in 64
  is a prediction, since each would add a run to every later set: all-to-all is still quadratic, but can be written out at 5e9.
- The mixer's rounds spread a word only to its neighbours. A sponge or a full butterfly makes all sets equal after a round or
  three, and merging equal sets would then fold the phase away.

At 2e9 instructions, one cold query took 10 core-seconds on `routing`, 33 on `blowup` and 66 on `learner`.

**The routing server's heap.** Guest memory in use was 65 MB after 1e10 instructions, 189 MB after
5e10 and 216 MB after 1e11; a run of 4e11 ended with 227 MB. The traffic keeps at most 900,000
parcels, which levels it off. No run of 3e12 has been made; at 81 instructions a byte it would read 37 GB.
picolibc's `malloc` searches one sorted list, so the kit has its own, with size classes.

**SQLite.** Its source comes from the crate `libsqlite3-sys`, whose feature `bundled` tells a dependent's build script where the
amalgamation is. That also compiles a native copy, unoptimised, which nothing links. Finding the folder in Cargo's home would
save that, and break with vendored crates. Compiling for the machine takes 30 s, so it has a crate of its own, `sqlite-object`.
The server prints integers itself, by arithmetic, so that a sum has sources under `data`. Prices that go through SQL's `printf` are in the traffic too.
