# One span of known time for every run

**Problem.** Flows and searches called themselves complete in eleven ways that had one cause: each place guessed for itself what a recording lacks. Folders assumed a lag of 2 s, the run that was asked about lacked nothing,
silence ended after an hour, and a run without a manifest did not exist. The bugs' own files are in `bugs/0.2.0/`.

**Rule.** `KnownSpan` gives what a recording lacks, from the recording and a `Lifetime`. A cluster knows that from heartbeats and names, and a folder from its recorder's pulse. `Demand` turns a span into what a flow must doubt.

## Options

| question | chosen | not chosen |
|---|---|---|
| Up to when must a forward flow know its runs? | The moment of the question. It waits for one save of each, and takes the newest length of its own run | The end of the asked length. No wait, but a customer of two seconds ago is missed, with `complete` |
| A backward flow in a run whose start has expired | Incomplete if [its graph says so](bugs/0.2.0/x12-a-linked-flow-replays.md). With no graph, if scouts take its sinks back to a register or a writable byte of the first checkpoint | Always incomplete without `--from`, as at first: a notice that always shows tells nothing. Only if some sink byte has no source: it misses a sum of an old and a new value |
| When is a killed run over? | When somebody who has its spool's lock says so | An hour after a later run took its name, as at first: too long after a restart, and no proof beside a replica |
| How does a folder show that its run is idle? | `.contrail-pulse`, 64 bytes that are rewritten five times a second | The absence of `interim`: a stopped or frozen recorder has none either |
| A busy folder's last 30 s | Unsaved | Reading `interim`, whose chunks go a second later |
| The hour of silence | Kept only to narrow a flow's suspects to the run's own addresses and ports, now read from the whole run | Dropping it: one dead host would spoil every flow |
| A search that lacks some time | `complete: false` and a notice, with status 0, like any clipped range | Status 1: every search under retention would fail |

## Costs

A forward flow or a search of many runs, with no `--to`, waits for the live runs' next saves: 10 s at most. A flow reads up to 65,536 notices of each service that ran beside an unpaired connection,
and all notices of a run that has been silent for an hour. An unpaired peer on a recorded service's own host costs a search of that whole run. None of this was timed.

## Still unknowable

A recorder that has never reached the cluster. A run that has been silent for an hour, or was replaced while it ran, and dials from an address that it never used before.
