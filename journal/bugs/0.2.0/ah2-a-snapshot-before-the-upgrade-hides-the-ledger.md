# AH2. An etcd that went back to before the upgrade was served without the ledger

**Found by** the third tester of the operator's tools, who also found [AG1](ag1-a-rollback-deletes-stored-answers.md) by a restore (AH1).

**How it showed.** A query that was done gave 404, a token gave 401, and one idempotency key made a second query, until the operator accepted the loss.

**Cause.** An etcd that had never been opened for the ledger was taken for one that was emptied, and awaits its backup.

**Fix.** An etcd that had a mark from before the ledger's oldest round, when its loss was noted, was not emptied. The rebuild opens it.
That compares two nodes' clocks. If one is behind by more than the ledger's whole age, an emptied etcd is opened, and `restore` then refuses it if the backup has any of the ledger's entries.

Two leads from reading were mended with it, and have no test. A rollback just before a round's receipt left the receipt without its entries. And a hundred receipts could pass etcd's limit on a request.

**Test.** `an_etcd_that_goes_back_to_before_the_ledger_began_gets_its_entries`.
