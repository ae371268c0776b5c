# BA5 and BB2: a rebuild made a killed service's idle time unsaved, for good

**Who found it.** The tester of histories while etcd is lost, and the tester of the store's metadata.

**How it showed.** A service was idle, and was then killed and restarted. A search up to a time in the idle stretch was complete. After `cluster down` and `up` it was incomplete for good.

**Cause.** Only etcd had the time of a run's last report of idleness. A living recorder reports again, and a dead one cannot.

**Fix.** The store gets a notice with the time and the length that it holds for: before a run's end is acknowledged, 5 s after its recorder falls silent, once a minute while it reports, and in each round of cleaning. A rebuild enters it only if it has that length.
To store every report would take 150 writes a second for 300 idle runs.

**Cost.** A write, a listing and a deletion each minute for each idle run.

**What is left.** If the recorder and etcd are lost within 5 s of each other, as in one blackout, up to a minute of idle time is unsaved again. Searches of it then say that they are incomplete. Only the recorder's spool could close that gap.

**Tests.** `idle_time_is_stored_with_a_runs_end_and_by_the_cleaner` and its neighbours in the catalog's `idleness.rs`.
