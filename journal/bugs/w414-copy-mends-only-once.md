# W414. A copy mended its run only once, and only under the run's present name

**How it showed.** A tester of the core promises found it, on the running system. A run lost a chunk, and the upload of a copy mended it. When it lost another, the same command succeeded and mended nothing.
So it did after the run had been renamed.

**Cause.** The run was mended only while the copy was an open upload, and only if their names were the same.

**Fix.** A copy mends every run of its owner that has that length: when it is new, when it is uploaded again, and when it is merged into an earlier copy.

**Test.** `mending.rs` `a_copy_mends_its_run_each_time_whatever_its_labels_and_name`.

**Cost.** Each such upload reads back that length of each of those runs. Merging a copy takes two more requests to etcd.
