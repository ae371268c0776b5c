# A link is a saved query with an empty answer

**Problem.** A link lived in the memory of the nodes that had asked for it, and of its planner. Any reader could start one for each recording
and policy, outside every share. Nobody could stop it, other nodes said `absent` while it ran, and one that followed a query was lost with its node.

| option | |
|---|---|
| a table of links in etcd, with a worker loop of its own | a second set of leases, takeovers, quarantine and expiry. Not built |
| only a leased key that says who is linking | gives visibility and one at a time, but no share, cancelling or takeover. Not built |
| **a query's record with `kind: link`** | about 100 lines of its own, and 150 went from the engine |

The engine gives a link as a `Run` with no text, so the coordinator, the reaper and every route of a query serve it unchanged. Four things differ.

- Its idempotency key is the recording and the policy, and is deleted when it ends. That is what makes one at a time. A late copy of the write that
  created it could then revive it, so that write also requires the ID to be new.
- It does not pin its recording. Its coordinator looks twice a second whether that still exists.
- Ended links are counted apart from ended queries. Otherwise a link behind each query would halve how many answers are kept.
- All its attempts are one job at the planner, which keeps a job for 8 s after its client falls silent. A takeover takes 3 s, so it loses no work
  unless the planner died too. The planner used to keep a link that had no client at all; that had to go, or cancelling would stop nothing.

**A wrong guess:** that clients could go on repeating `PUT` until the graph is there. Such a client starts a new link the moment that somebody
cancels the old one. So `PUT` gives the link's ID, and the command line and the page follow that.

**Not solved.** One saved link is not yet one publisher: across a partition, two planners can each finish it.
