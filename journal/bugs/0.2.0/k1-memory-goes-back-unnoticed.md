# K1. A daemon that is resumed from an old memory can undo a write (open)

**Found by** a reader of the code, as [L100](../l100-memory-goes-back-unnoticed.md). A review of the tests found that its test had been deleted with no fix.

**How it showed.** The store goes on by the word of a daemon whose count of writes has gone back, if its fellow witnesses die before a supervisor has looked.

**Cause.** Ceph asks one witness of each write. The resumed daemon has the address, keys and epoch of the one that it was, and passes no gate.

**Not mended.** We looked again for a check outside Ceph, and built none, for this reason. Any check by a supervisor is one event, and Ceph's question to the witness is a later one. The memory can go back between the two,
and from then until Ceph has its answer, no process outside that machine has seen anything new. The machine's own supervisor has gone back with it.
A check *after* Ceph's question can only tell that the store has gone on without the write.

What would work is never to go on by one witness: to stop whenever two holders of a write are down. That gives up the promise that the store serves after two hosts die. Or Ceph would have to ask two witnesses.

**Test.** `nor_is_it_a_witness_before_a_supervisor_has_looked` is back, unchanged, and is expected to fail.
