# S3. A sparse source file takes all memory

**How it showed.** One request for the decisions of a guest of 578 bytes took a node's own process to 4 GiB.

**Cause.** The archive of sources was limited after gzip, but `tar` fills in a sparse file's holes after that. The view of decisions read the archive in the front.

**Fix.** The files that are read count toward one limit at their full sizes. The look-up of lines is now an inspection, `LookUpCode`, so it runs in an executor, on a node and on the command line.

**Test.** `app/symbols/src/sources.rs` `the_holes_of_sparse_files_count_toward_the_limit`, which read all three files before.

**Cost.** The view of decisions and `why` run one more short task.
