# S322. A long answer took a command past `--memory`

**How it showed.** All-to-all from the routing server's graph at 1e10 took 383 MiB with `--memory 256MiB --jobs 1`. With four jobs the command's own process took 554. The executors kept to their pool.

**Cause.** The text passes through the command in blocks of 2 MiB, which any of its threads may take. glibc kept a few freed blocks in each thread's arena. [Executors tune that](../memory-limit.md), but the front no longer did.

**Fix.** With under 16 GiB, a command gives each block of 128 KiB or more a mapping of its own. The first query then takes 124 MiB.

**Test.** `app/cli/tests/one_machine/resources.rs` `memory_bounds_a_long_answer_from_a_graph`. The same commands took 210 to 285 MiB of 128 before.

**Cost.** More page faults in such a command. On a busy machine it was no slower.

**Left as it is.** A node's front keeps such blocks too. On a machine of 32 cores, six answers of 2 GB took that of a 4 GiB node to 0.8 GiB, caches included, where its pools have 2.4.
