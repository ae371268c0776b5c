# Q19. `a_cache_spares_the_next_process_its_replay` failed once

**Seen.** Once, at `b2ef316`, `contrail bench` ended with an error whose text was not kept.

**Cause.** Not found. The stall rule was off on one machine at that commit too. A disk in its last 5% would do it, and so would a container that is short of memory, but those are guesses.

**Attempts.** The test's three commands were run 579 times with the program of `0bf8981`, on a machine with three times as much work as cores. None failed.

**Test.** There is none that shows it, since it cannot be made to happen. The test itself prints the error, which must be kept if it fails again.
