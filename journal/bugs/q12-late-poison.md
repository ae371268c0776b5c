# Q12. A query that killed its coordinators late was forgiven each time

**How it showed.** A query lost eleven coordinators, ten of them at the same byte of its answer, and was never given up.

**Cause.** The mark of how far it had ever come was saved only while failures were on record, and saving it cleared those. So it moved by one check for each death.

**Fix.** Every attempt saves the mark, in steps of at least 1/32 (`queries/failures.rs`). A coordinator dies up to one check after its last mark, so failures are
forgiven only once an attempt has lived for two checks beyond it. A first attempt saves the mark every two seconds, so a late poison may be forgiven once.

**Tests.** `failures.rs` `only_a_query_that_stops_advancing_is_blamed`, which now gives each attempt all of its checks;
`query_store_tests.rs` `a_successor_finds_the_mark_and_moving_it_does_not_keep_the_successor_out`.

**Cost.** A query that runs for over two seconds makes a small write to etcd now and then.
