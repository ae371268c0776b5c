# Y13 and Y5. After etcd's loss, a name went to another account or spelling

**Found by** the tester of the operator's tools.

**How it showed.** Between the loss and the restore, another account signed on under Ann's address, and kept her private recordings. Or she got a token under other capitals, and lost them.

**Cause.** The rebuild restored owners by name, but only etcd knew a name's account and spelling. A missing key was taken for a new user.

**Fix.** The store keeps both, with a mark, before any token is issued on them, and a recovery puts them back (`identities.rs`). A name is bound only after etcd has been compared with the store.
Those of earlier releases are copied when a node starts. If etcd is lost before that, no name is bound until the restore, and a spelling is taken from the recordings' owners.
Refusing all new users until the restore was the simpler option. It would have lost the names bound since the last backup.

**Cost.** A first sign-on, and the first token for an address, need the store, and list `users/`. A name that an operator has freed, and that nobody has taken yet, goes back to its old account in a recovery.

**Tests.** `a_name_keeps_its_account_and_its_spelling_when_etcd_is_lost`, `no_name_is_given_away_while_only_a_backup_knows_its_account`, and `nobody_gains_or_loses_access_in_any_order_of_a_restores_steps`.
