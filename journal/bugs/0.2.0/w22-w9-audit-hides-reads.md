# W22 and W9. `audit --recording` hid reads

**Found by** the tester of the clients.

**How it showed.** Given an expired length's ID, or that of a deleted run of which a copy had been uploaded, it listed only some reads, with status 0.

**Cause.** The command looked for a run's former claims in the log only after `unknown_recording`. Any other error, or any claim in the catalog, passed for "there are none". Over HTTP they were never looked for.

**Fix.** The node always reads the log for the claims that have held the ID, and then for all IDs that those claims have held (`run_search.rs`). That also finds reads of a copy of another length, and entries that name only 32 of their claims.
An expired ID with no claim in the log is `length_expired`. A long search answers with empty pages meanwhile.

**Cost.** The log is read three times. A `next` from a node of one release is not good at another's.

**Tests.** `any_id_of_a_run_finds_the_reads_of_all_its_lengths_and_copies`.
