# The simulation, and what it found

**Problem.** The scheduler had run only on one node with no faults. Real fault tests take seconds a fault and cannot be repeated
exactly.

**Choice.** A queue of events in one thread, around real `Peer`s. `turmoil` and `madsim` were not tried: they replace tokio
and its sockets, and a peer uses neither. The simulation sees only the peer's public interface and never looks inside a
message, so the scheduler can be rewritten under it. Three details mattered:

- *A reader looks again only when it is woken,* as the engine's does. Polling would hide a lost wake-up.
- *Each seed draws its own few kinds of fault,* and its own sizes of page, piece and budget.
- *One run in four keeps a partition for good* after the other faults stop. That alone found bug 1.

## Bugs found

None gave a wrong row. The passes and the summaries needed no change.

1. **Unreachable workers were tried in turn for ever** (2 of the first 3,000 seeds). With the coordinator's bulk lane dead, each
   worker was given up on after 2.5 s, and forgiven after 10 s. With eight nodes there was always a forgiven one, and one query moved
   epochs 482 times in 900 s. The time for which a worker is shunned now doubles at each relapse.
2. **Queries that raced for the last room were all refused** (28 of 40 seeds, with 12 queries on an idle cluster that had room
   for 4). Each took a place on some workers and was refused by others. A refused query now lets go, waits up to 0.3 s, and
   surveys again, three times in all. Letting one query evict another's place was rejected without being built: the loser's
   coordinator may have acknowledged already.
3. **A poison epoch could kill as many nodes as the cluster had** (more than 8 crashes on 12 nodes in 11 of 100 seeds). It was
   handed to the coordinator's own node, and the count of its victims died there. An epoch with a victim now avoids that node.
4. **Simultaneous queries replayed some epochs twice** (4 of 30 seeds; 12 epochs where 10 were needed). A survey crossed another
   query's first orders, saw some of them, and dealt the rest differently. It now follows a deal that is under way.
5. **A coordinator that was cut off for 1.5 s kept the whole query on its own node, for good** (30 of 30 seeds; 24 to 75 s for a
   query that now takes under 15 s). The storms passed over this, since they ask only that a query ends. It was found by reading
   the fix for bug 1, and then scripted. When most workers fall quiet together, the coordinator now waits 8 s, unless they
   have left the list of members.
6. **Orders that named one epoch twice made a worker retry for ever,** with its lock held. The fuzzer found this within a minute. No
   sound node sends such orders, and they are now refused when decoded.

## Mistakes in the tests

- The first seven "livelocks" were the simulation's: with every node dead, it rescheduled a takeover once for each query, so the
  events doubled.
- The poison test first poisoned the middle of the run. For one seed the pass rightly died out before that, and the query got its
  answer. It now poisons the call of a sink that is in the answer.

## Left open

- Work moves back only to a worker that returns while it is still ahead. A coordinator cut off for more than 8 s that keeps its lease still ends up doing all
  the work itself.
- The count of a poison epoch's victims starts again with each coordinator.
- Links have delay but no bandwidth. A page is repeated every 0.4 s however slow the link, and that is untested.
