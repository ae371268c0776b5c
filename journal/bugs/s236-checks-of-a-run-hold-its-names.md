# S236. Each length of a run could hold megabytes that no pool counted

**How it showed.** Found by reading the fix of [L9](l9-upload-does-not-mend.md) for runs that grow, with which it came. In the test below, one small request held 2.3 MiB while it waited for its turn to hash a chunk. A user can have over a hundred such requests.

**Cause.** A step of the check kept the first 32,768 unchecked writes of the folder, in two lists.

**Fix.** It keeps 4,096 in one, which fit in the half MiB that every request is reckoned to take.

**Test.** `cluster/catalog/tests/catalog/large_manifests.rs` `checking_a_run_with_very_many_chunks_takes_no_more_than_any_request_may`, which failed before.

**Cost.** A step hashes at most 4,096 chunks. Only small chunks are hashed that fast, and only a run that an older node began has so many unchecked.
