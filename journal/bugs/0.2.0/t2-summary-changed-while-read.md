# T2. A summary that changed while it was read gave wrong rows

**Found by** the tester of the engine.

**How it showed.** A page of zeros, written into a cached summary during an all-to-all query, gave wrong rows with status 0 in 3 of 16 trials.

**Cause.** An executor hashed a file's mapping once, and then read the live mapping. Besides, the front took a verified file's stamp after the hash, and compared it before the executor mapped the file. A write in either gap was trusted.

**Fix.** `child/inputs.rs` watches every file and item that a task maps, and is asked before each output, before a link is published, and when the task ends. A changed input is `Missing`, and is made again.

- A file whose stamp has changed fails the task even if its bytes are right again. One that has only lost or gained a name is hashed again.
- After a major page fault all inputs in use are hashed again, since a page may have come from the disk.
- The stamp is taken before the hash, and travels with `Verified` and `TrustedFile`.

**Not chosen.** Copying each input would count against the task's memory, and fail queries that fit today. Hashing before every output is quadratic in a large answer.

**A write through a mapping** changes no stamp once its page is dirty. So the front takes a cached summary whose stamp it does not know for missing while anybody has it open for writing, which a read lease tells.
`fdatasync` would protect the pages again, but a writer can dirty one before the executor's stamp. Test: `a_cached_summary_is_not_used_while_somebody_can_write_to_it`.

**Where no lease can be had,** as for another user's file or on some networks' file systems, such a summary now counts as missing too, and is made again.
**On tmpfs** no write through a mapping changes a stamp. There a cached summary is hashed whenever a task opens it, and its lease is kept while it is mapped. A writer then waits, and the task fails if one has come.
Test: `a_summary_on_tmpfs_is_never_trusted_and_keeps_writers_out_while_it_is_open`. No test has a network's file system.

**Still unseen.** A page that is evicted, and that another process reads back wrong before this one touches it.

**Cost.** An `fstat` for each input in use and a `getrusage`, for each output. A bundle's item is hashed twice.

**Tests.** `nothing_leaves_a_task_whose_summary_changed_while_it_was_read`, and those in `child/inputs.rs`. No test makes a disk return a bad page.
