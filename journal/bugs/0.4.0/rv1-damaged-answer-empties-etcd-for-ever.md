# RV1. One damaged answer had etcd emptied again and again

**Who found it.** The reviewer of 0.4.0, from reading. It was shown only in a test.

**Cause.** An answer's index has no checksum of etcd's client, since it begins with a hash of its own. A node that showed the query stored it in the ledger again without checking that hash, and the later of two equal entries wins.
An inspection then found the damage and emptied etcd, and the rebuild wrote the damaged bytes back.

**Fix.** An index that is read from etcd enters the ledger only if its hash holds. A rebuild leaves out one that 0.4.0 has stored damaged, and the first reader has that answer computed again.

**Cost.** One hash of each index that is copied or restored.

**Test.** `ledger_tests/damage.rs`: `an_index_that_etcd_has_damaged_reaches_neither_the_ledger_nor_a_rebuilt_etcd`. The other tests of the ledger now use an index with a true hash.
