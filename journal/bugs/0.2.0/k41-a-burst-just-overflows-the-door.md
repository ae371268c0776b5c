# K41. A burst that only just overflows the door slows its tiny queries

**Mended.** It broke P6. [The measure of overload found it](../o142-a-burst-just-overflows-the-door.md).

**Cause.** Each refused user took one of the door's 64 slots, so over 30 of a burst of 96 went on.

**Fix.** Each refused user but the first halves the slots, down to the same floor of 20. So a burst that overflows by four users is cut as a large one is, and one user's flood takes nothing.

**Cost.** Beside two users' floods, a third user's burst finds 32 slots, where it found 62. A burst that fits the door is accepted whole, as P78 demands.

**Test.** `few_of_a_burst_that_only_just_overflows_the_door_go_on`. It is the test that was expected to fail, with one smaller burst added. It was not timed on real processes.
