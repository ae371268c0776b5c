# L106. Two false alarms in quick succession made a sound daemon wait for dead hosts

**Read, then seen in a test.** A daemon joined after a false alarm, and was marked down again before its supervisor had noticed the joining. That needs a flapping link or a very busy machine.
From then on it counted as a returned disk. If it was the last witness of some writes, the store waited for the dead hosts or for an operator. No data was lost.

**Cause.** The supervisor took any joining that it had not seen for that of another process, and so for a sign that its own memory had gone back (L51).

**Fix.** If it had applied for a joining, and the gate is still the one that was opened for this process, the joining was its own. Another process would have been given another gate.
The count of writes is compared as before.

**Test.** `so_is_one_that_joined_and_was_taken_for_dead_again_before_its_supervisor_looked`.

**Cost.** One more question to the monitors while a daemon applies.
