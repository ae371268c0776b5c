# L170. `down` could kill a process that was not the cluster's

**How it showed.** Found by reading. If a supervisor could not write `progress.json`, as on a full disk, the file kept the process number of an earlier one.
`down` kills that number if the supervisor does not end in time, and `cluster start` waited for the new number for ever.

**The fix.** A supervisor writes its number as soon as it has its lock, and ends with an error if it cannot.

**The test.** `no_supervisor_runs_under_the_process_number_of_an_earlier_one`.

**The cost.** A process does not start while the disk of its run folder is full. `cluster run` keeps trying.
