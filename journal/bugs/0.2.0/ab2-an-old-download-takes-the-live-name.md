# AB2. An old run's download takes the live run's name

**Found by** the tester of the core.

**How it showed.** An earlier run was deleted or renamed, and its download uploaded. The live run got a suffix, and searches by the name missed its events.

**Cause.** V7's fix knew an old copy only by a claim that still asked for the name. Otherwise a folder counted as begun at its upload.

**Fix.** If the holder's events show that it was recorded live, a copy whose events begin earlier does not take its name. Times before 2001 are made up, and count for nothing, so a run of a traffic file still takes the name.

**Test.** `a_copy_takes_a_live_runs_name_only_if_its_own_run_began_later`.
