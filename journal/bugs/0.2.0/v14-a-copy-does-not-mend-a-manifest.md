# V14. Uploading a copy does not mend a lost manifest

**Found by** the tester of the recorder.

**How it showed.** The store lost a cut-short run's manifest. A copy was uploaded with status 0, and the run's lengths stayed unreadable.

**Cause.** `mend_runs` copied only chunks.

**Fix.** If the run's folder cannot give the copy's manifest, it gets that too: as its end, under `growing/`, or with the copy's generation.

**Test.** `a_copy_mends_a_run_that_has_lost_its_manifest`.
