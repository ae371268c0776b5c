# Q201. `cluster run` gave up if a killed supervisor had not yet ended

**Read, then seen in a test.** After `cluster run` is killed, `status` shows a process as down once its daemon is dead. Its supervisor's last thread may hold the lock a while longer, as on a slow disk.
A new `cluster run` then said that the process was running already, and started nothing on that host.

**Fix.** It waits for such a supervisor to end, as `cluster start` does.

**Test.** `a_host_waits_for_the_end_of_its_earlier_supervisors`, which holds the lock itself.

**Cost.** If another `cluster run` is really there and has started no daemon yet, the refusal can take 20 s.
