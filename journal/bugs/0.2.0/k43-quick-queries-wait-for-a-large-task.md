# K43. Quick queries wait for a task that needs much memory

**Mended up to three fifths of a node's memory, and open above that.** [The simulation found it](../q350-quick-queries-wait-for-a-large-task.md). It breaks P22.

**Cause.** A task that needed half of the memory was given four fifths, since its reservation grew fourfold. One that grows in place went from 49% to 61%. A narrow query's replay needs two fifths, and then did not fit beside it.

**Fix.** A reservation tries three fifths before it takes more (`next_reservation`). The longest wait beside a task of half the memory fell from 68 s to under 10.

**Cost.** One more attempt for a task that needs more than that.

**Why the rest stays.** Take a task that needs all the memory for a minute, and a quick query every second. Either one of those waits for that minute, or the task never ends, and P22 forbids both.
Only a task that could put its state on the disk would escape that.

**Test.** `no_narrow_query_waits_for_a_task_that_needs_much_memory`. Its case of half the memory now passes, and a new case of all the memory is expected to fail.
