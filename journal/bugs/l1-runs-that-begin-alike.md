# L1. Runs that begin alike were taken for one

**How it showed.** Deleting or sharing a false start by its ID also deleted or opened a long run of the same guest. A user's 17th idle run saved nothing.

**Cause.** Runs have the same lengths until their inputs differ. A change by ID acted on all of the user's claims that ever had that length, and the quota
counted them as copies.

**Fix.** `Catalog::choose` resolves a request to one folder, and only that is touched. An ID that fits several of the user's claims is refused with their names.
So is an earlier length of the only fit, if another claim ends there or the length has no input: the user may have seen that ID beside another run.

Only whole uploads count as the 16 copies. 256 runs may share a length that has inputs, and any number one that has none. Claims are read from etcd 128 at a
time.

**Tests.** `identity.rs` `an_id_that_fits_several_runs_changes_none_of_them` and `runs_that_begin_alike_are_no_copies`.

**Cost.** `delete ID` and `share ID` no longer act on several claims, even on equal copies.

**Other ways.** Refusing every earlier length was rejected: a live run grows between the list and the command. Counting copies by their newest length was too:
sixteen false starts would still stop the next run.
