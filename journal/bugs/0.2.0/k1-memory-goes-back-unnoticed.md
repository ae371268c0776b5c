# K1. A daemon that is resumed from an old memory can undo a write (open)

**Found by** a reader of the code, as [L100](../l100-memory-goes-back-unnoticed.md). A review of the tests found that its test had been deleted with no fix.

**How it showed.** The store goes on by the word of a daemon whose count of writes has gone back, if its fellow witnesses die before a supervisor has looked.

**Cause.** Ceph asks one witness of each write. The resumed daemon has the address, keys and epoch of the one that it was, and passes no gate.

**Not mended.** We looked again for a check outside Ceph, and built none, for this reason. Any check by a supervisor is one event, and Ceph's question to the witness is a later one. The memory can go back between the two,
and from then until Ceph has its answer, no process outside that machine has seen anything new. The machine's own supervisor has gone back with it.
A check *after* Ceph's question can only tell that the store has gone on without the write.

What would work is never to go on by one witness: to stop whenever two holders of a write are down. That gives up the promise that the store serves after two hosts die. Or Ceph would have to ask two witnesses.

**Narrowed.** After two deaths, our own referee had Ceph go on from the survivors within 2 s, while their counts were looked at only every 5 s. It now asks every survivor for its count first.
So a memory that went back *before* the deaths is caught. Left are one that goes back between that question and Ceph's, and groups that move by an operator's `osd out`, or by the timer of an earlier death.

**Why the rest cannot be mended outside Ceph,** by its source (16.2.15):

| idea | why it fails |
|---|---|
| Let the group peer, check the count, and only then allow writes, as by `pause` | Activation alone raises `last_epoch_started`. The sound disks then lose `find_best_info` when they return, and undo the write. |
| `ms_die_on_skipped_message`, so that the resumed daemon aborts | It needs a session that carried messages after the snapshot. The new members may never have spoken to it. Live daemons skip too, after a false alarm. |
| Rely on the read lease | It runs on the monotonic clock, which goes back with the memory. |

**Test.** `the_loss_of_two_hosts_is_not_hurried_beside_a_daemon_with_an_old_memory` failed before. `nor_is_it_a_witness_before_a_supervisor_has_looked` is back, unchanged, and is expected to fail.
