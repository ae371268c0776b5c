# `why` blamed the clock in programs that never read it

**Found by** the tester of the recorder's fixes. It came with [time slices by the clock](be1-busy-service-never-gets-sigterm.md), and was never released.

**How it showed.** For a refused order, `why` named 25 readings of the clock beside the one guilty input.

**Cause.** The kit read the clock once in 16 system calls, and branched on the reading. To copy it without its taint would not have helped, since that branches on each bit.

**Fix.** The kit no longer reads the clock for its slices. It asks the recorder, with `change slice`, and branches only on the answer's length, which has no taint.

**Cost.** Each check is two events in place of one, which was not timed. The program's own readings no longer serve as checks. They lead to one ever more rarely, so a program that only reads the clock, first quickly and then slowly, hears of a stop late. With the recorder of 0.4.0, slices do not end by time.

**Test.** `why_does_not_blame_the_clock_in_a_program_that_never_reads_it`.
