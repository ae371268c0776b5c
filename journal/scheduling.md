# Scheduling as standing wishes

**Problem.** Messages are lost, repeated and late; workers and coordinators die at any step; two coordinators may act at
once. A protocol of commands and acknowledgements needs a recovery path for each of those at each step.

**Choice.** No message is a command. A coordinator repeats its whole wish for each worker five times a second. A worker
derives what it lacks from those wishes and from its neighbours' requests, and repeats its own. An epoch that moves lacks
everything, so the rules that ran it the first time run it again. A successor coordinator just plans afresh, and finds the
summaries because planning always begins by asking who holds what.

Smaller decisions, each with the alternative that was rejected without being built:

- *Consumers pull frontiers.* Pushing needs the producer to learn of each new consumer, and a window to protect slow links.
- *A frontier is one value with a digest,* not a stream of additions. It is complete by construction. The price is that
  the hops of one pass cannot overlap. It has since become [a stream of parts](overlapped-hops.md).
- *Frontiers used on the node that made them are dropped.* A wide one is as large as a summary. If it is wanted again, it is remade.
- *Time is a count of ticks.* With a clock, a coordinator that wakes from a pause takes every worker for dead.
- *Placement by survey.* Hashing each epoch to a node needs no survey, but 800 epochs thrown at 100 machines leave some
  with twice their share. The hash only [ranks the nodes](membership.md) to ask. Epochs are then dealt evenly, in unbroken blocks.
- *No leased owner for a shared replay.* Replays belong to the worker and not to a query, and the survey reports those
  under way, so simultaneous queries meet on the same epochs with no state in etcd.
- *Admission reserves a share, and lends idle cores.* Exclusive cores would make a small cluster refuse a second cold
  query however light the load. A node takes four replays and splits its cores evenly among them, so each starts at once.
  That slowed accepted queries under load, and they now [take turns](isolation.md).
