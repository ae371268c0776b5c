# Once a disk had been full, no later crash was told

**Found by** the tester of the recorder.

**How it showed.** After `RECORDING STOPPED` and `RECORDING AGAIN`, the service crashed. The log never said so, and with the cluster away the recorder did not exit.

**Cause.** The command learnt of the guest's end only from the finished recording, and got the first stop's error in its place.

**Fix.** The recorder tells the traffic of the guest's end when it happens, whether or not it is being recorded, and the command reports it from there. It costs nothing.

**Test.** `a_crash_is_told_during_and_after_a_stop_of_the_recording`.
