# KB10: a rebuild left out a sound recording, and searches passed for whole

**Who found it.** The reader of the known bugs, and the tester of the store's metadata reproduced it.

**How it showed.** The store failed on one folder for 80 s during a rebuild. Once it was well, the recording gave 404, and a search said that it had searched everything and found nothing. By the code, the recording's running queries would also fail as "deleted".

**Cause.** A rebuild gives up on a folder after 30 s, so that the cluster serves the others. It left no trace of the folder, and the next try came with the cleaner, up to ten minutes later.

**Fix.** A recovery leaves a note in etcd for each acknowledged claim that it cannot enter, with its label if that can be read. The claim counts as a run that has saved nothing, so searches and flows are incomplete, and its name stays its owner's.
If the store itself failed, the claim is tried every two seconds. Until then no recording is called unknown or deleted, since only the unreadable folder knows its IDs. A claim that is damaged waits for its repair, or for `contrail recordings dismiss`, which deletes nothing of it.

**Cost.** One more read of etcd for each list, search, new name and unknown recording. While the store fails on a folder, a mistyped name or ID gets 503 in place of 404.

**What is left.** A damaged claim's ID still gives 404.

**Tests.** `a_claim_on_which_the_store_fails_is_awaited_and_comes_back_by_itself` and `a_damaged_claim_is_awaited_until_it_is_dismissed`, in the catalog's `unentered.rs`.
