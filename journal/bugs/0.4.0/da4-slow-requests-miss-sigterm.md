# A service with slow requests still missed its SIGTERM

**Found by** the tester of the recorder's fixes.

**How it showed.** Each request of a backlog took a read, half a second of work and a write. The guest was ended by force before its handler ran.

**Cause.** After a wait, the kit took 16 calls to learn when its slice had begun, and 16 more to see that it was over.

**Fix.** The recorder knows when the slice began, so [one question](da8-why-blames-the-kits-clock.md) is enough, and the kit first asks it after 8 calls.

**What remains.** A program that takes more than about four seconds for its first 8 calls after a wait, or for 16 calls after quick ones, is still ended by force, and reported. A question at every call would add two events to each.

**Test.** `a_slow_program_looks_at_its_traffic_within_a_few_calls_of_its_last_wait`.
