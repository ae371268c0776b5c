# The fault checker

**The problem.** The simulation has no etcd, store, sockets or disks, and each crate's tests were written by its author.
Something had to judge the whole cluster from outside, by its promises alone.

## Choices

- **Compare each connection with the oracle,** not clients with each other. A connection must deliver a beginning of the
  oracle's rows past its cursor. That one rule finds wrong, missing, repeated and revised rows, and lets the history keep a
  digest in place of the text. A general checker of linearizability had nothing to add: an answer has one right value.
- **Cold queries without the oracle's cost.** The oracle took 170 core-seconds for a corpus of 3e8 instructions, and after a
  few queries on a recording the workers have nothing left to replay. Recording the same run with other checkpoints gives a
  new ID and the same answers, so the checker makes a new recording for every six queries.
- **A mark in each query.** The API does not show which key made a query, so the key is also a sink past the end of the
  run. A listing then shows a second query for one key, or a query for a refusal. The price: no two queries are identical.
- **One fault at a time,** so that "one failure never costs the answer" can be demanded of nearly every query. Overlaps are
  left to named disasters and to the simulation.
- **Real lost writes on one machine.** Each process has an ext4 image, and a power loss shuts it down without a flush.
- **One-way cuts go by who opened the connection.** Dropping one direction's packets stalls TCP both ways.

## Wrong guesses

- **That twelve seconds is long enough for a fault.** The first 49 faults were lifted after a fixed time, and broke no
  promise. But under a clock jump, queries stood still for 10 to 12 s: the cluster was waiting for the fault to end. Once
  faults lasted until the cluster served without the machine, the first two found both bugs of `journal/fault-campaigns.md`.
- **That a forgotten query is how an early acknowledgement shows.** The planted one was missed in 108 queries, since the
  write landed a moment later. The checker now pauses two etcd members and allows no acknowledgement meanwhile. That needed a
  client that waits for nothing, because all the others were stuck on their running queries by then.
- **That a cancelled query's stream must end in `cancelled`.** Two of 930 ended with the whole, exact answer, which
  `docs/users/api.md` allows while the end is being saved. The check now allows that for a stream that began before anyone saw
  the cancellation, and for no other.
- **That any node will do for a retry.** With patience doubling, one client drew the same paused node time after time and
  waited over a minute. That was charged to the cluster. Sending each retry elsewhere spared a failing node its retries, so
  `f364825` undid that. A report's longest wait can therefore be the client's own bad luck; the table of stalls cannot.

## A worker that cannot read the store

Its heartbeats are fine, so nothing took its epochs. Three ways were weighed; only the last was built.

1. Move any epoch that shows no progress for some seconds. Restoring from a far checkpoint and sealing show none either.
2. Let the node leave the cluster. When the store itself is down all would leave, and warm queries need no store.
3. Let the node find out, and say so. When no request has been answered for half a second it sends four probes, which fall on
   different storage daemons. If none is answered in 1.5 s, its reports say so, and coordinators move its stuck epochs,
   unless most workers say the same.

Those times have since been cut to 0.2 s and 0.6 s, and a coordinator in that state [gives way](half-dead-nodes.md) too.

## Keeping up with the system

No answer in the load passed 2 MiB, so none filled even one stored part, and nobody asked for an explanation or a search. Two
clients were added, and the others' load was left as it was.

- **Large answers** are every byte against every byte, cut after as many outputs as fit 10 and 40 MiB. One run of the oracle gives both.
- **An explanation has no one right value,** since any path will do. The oracle's rows give pairs that flow, and the byte just past
  a run of sources gives one that does not. The checker holds a path to its two ends and to being unbroken.

The first campaign with them found the two bugs of `journal/fault-campaigns.md`. The second of those broke no promise: it showed only as a
longest wait of 26 s, beside a table of stalls that stopped at 6 s. That table follows a query's status, and this query had ended.

## What the load did not reach

A rule proves nothing about a path that the load never takes. Three such gaps were found on one day.

- **No summary was ever spilled.** A node with 2 GiB and 128 MiB of cache evicts before its memory for summaries is full. The first
  campaign with 1.5 GiB and 1 GiB failed 6 of 1,512 queries with `over_budget`. An idle node held 1.15 GB with 3 MB of summaries in
  memory. The first guess was the allocator's arenas; heaptrack showed 570 MB of native code and its analyses, a copy for each open recording.
- **No backward answer took more than a page an epoch,** or so it seems: the planted bug that sends a row too early was missed in 223
  queries. The coordinator has gained a shortcut that releases nothing until every epoch has sent a page. The bug was left as it was, and the
  load got a question whose rows are joined from several pages.
- **The rows of a stream that never ended were not written down.** With that question the planted bug sent 896 KB of wrong rows and then
  stood still, and only QueryEnds noticed. An abandoned connection now records what it had.

Lookups were judged only when they succeeded, so a cluster that refused them all would have passed. The client now asks until it has an
answer, and **LookupEnds** demands one. A page of a search must hold just the matches from its `start` up to its `next`, which lets each be
judged alone, as a stream is.
