# S20. Each repeat of a deletion empties its folder again

**How it showed.** By reading, and then in the test. A user who repeated the deletion of a large folder started one more task each time, which listed and removed its objects after the request had ended. Nobody was charged for those.

**Cause.** `bury` started a task whenever it was called.

**Fix.** `cluster/catalog/src/emptying.rs`: a node has one task for each folder. Repeats that come during its pass share one more.

**Test.** `cluster/catalog/tests/catalog/memory.rs` `repeats_of_a_deletion_empty_its_folder_once`, which counted ten before.

**Cost.** None.
