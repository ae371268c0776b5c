# AG3. A rebuild forgets a live run that has saved nothing

**Found by** the tester of the promises.

**How it showed.** After etcd had gone back, flows and searches beside such a run were `complete`.

**Cause.** Only etcd knew that the upload was a live run's.

**Fix.** The folder's first label says so.

**Test.** `a_live_run_that_has_saved_nothing_outlasts_the_loss_of_etcd`.
