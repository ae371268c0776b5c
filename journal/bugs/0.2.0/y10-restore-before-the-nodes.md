# Y10. After an early `restore`, every backup failed

**Found by** the tester of the operator's tools.

**How it showed.** `restore` ran before the nodes had started. Backups then asked for a restore, which did nothing.

**Cause.** The nodes noted the loss after the restore had cleared that note, and a repeated restore returned before clearing it.

**Fix.** A loss is noted once: a second key, which lasts until the rebuild ends, says that a node or a restore has dealt with it. A repeated restore clears the note too.
A recovery compares the marks once more before it ends, so that one which was still on its way to the store does not pass for a second loss. That was found by reading, and has no test of its own.

The test below then failed once, after the ledger had made marks more frequent. `restore` took any mark for a sign that the nodes knew of the loss, but a node can leave one first.
It now orders a recovery itself, and `a_restoration_keeps_what_was_written_since_the_loss` forces that order.

**Tests.** `nobody_gains_or_loses_access_in_any_order_of_a_restores_steps`, which makes a backup after each order.
