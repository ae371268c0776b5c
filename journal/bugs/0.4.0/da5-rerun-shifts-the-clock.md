# A rerun gave a program the wrong readings of the clock

**Found by** the tester of the recorder's fixes. It came with [time slices by the clock](be1-busy-service-never-gets-sigterm.md), and was never released.

**How it showed.** A build that only added a `getpid` got each request's second reading for its first, so its replies were said to differ.

**Cause.** A rerun hands out readings in order, and could not tell the kit's from the program's.

**Fix.** The kit [asks the recorder instead](da8-why-blames-the-kits-clock.md). A rerun gives the recorded answers while the calls are in order. After that, a slice ends where the recorded guest looked at its traffic, once the new one has had its readings and sent its replies.

**Test.** `further_calls_do_not_shift_the_readings_of_a_rerun`.
