# Checking answers that the oracle cannot reach, on machines that are dear

**Problem.** The oracle does under 1e8 instructions a second, so a full-size run would take it ten hours. Workers are paid for by the
minute, and must not wait for it. [real-machines.md](real-machines.md) has the results.

**Choice.** Whether a source reaches a sink does not depend on what else is selected, so any two right answers agree where their
sources and sinks overlap. The driver keeps every answer, and one rule compares each two afterwards. A planted incident, the oracle
on a span, a forward query against a backward one and a repeat under faults are then all the same check, and it applies to the
timed answers themselves, even to one that was stopped. We rejected separate span queries for the oracle without building them:
they would have checked other answers than those we timed.

The judge prints how many pairs each agreement rests on. That showed our first `index` trial to be about a reply of 13 bytes, which
shared none. It also shows what is still thin: 71 pairs under `index`.

**Cold again.** Another seed means another recording, which takes an hour. Restarting nodes measures something else: the first query
of fresh processes took 8.3 s against 5.5 s, with half as much CPU again. So a node can be told to empty its caches, and we report
the first query apart.

**Other cuts.** At full size the planner cuts at the 720 checkpoints on almost any large cluster, so more or fewer workers would
prove little. A coordinator can be given a fixed stride instead.

**The mix.** Wide queries now share the oracle's passes too, so 1,200 queries at 1e10 take 58 core-minutes where 60 took 35.

**What went wrong.**

- At 3e10 the backward passes ran out of memory after six minutes, and the driver said nothing while the others ran on. It now says
  so at once, and lets a pass take twice its share.
- We guessed that three times the run would cost the oracle three times as much. A pass for six wide queries under `index` took
  about 100 s at 1e10; at 3e10 one took 1,071 s, and six had not ended after 20 minutes or more. The mix stayed at 1e10.
- With 256 placement groups on 30 hosts, one host served no reads and another 1.55 times its share. With 1,024 none was idle, but
  the busiest still sent 1.5 times the average, copies included, and the fullest still held 1.2 times. Reads rose from 4.1 to
  7.1 GB/s, but on other machines, so we cannot credit the change.
- Waiting out [a gateway's queue](gateway-failover.md) was not the whole cure. Cold queries still changed gateway up to 128 times
  on good machines, and once 4,106 times on bad ones. A [limit on each node's fetches](saturated-store.md) came later.

## The run itself

[full-size.md](full-size.md) has the figures.

- **A slice of the true recording was the best rehearsal.** Six workers on its last 5% have the full size's epochs and heap, for a
  sixteenth of the price. That showed in two minutes that `index` would spend 650 s in its pass, and there was time to cure it.
- **It hid what grows with the length of the run,** which is where both faults lay: a row of 3 GB, and a window's sets of millions of events.
- **Our extrapolations.** The stored size (62 GB, against 67) and the cold query (25 to 45 s, against 24 to 32) were close. We had the
  report's answer at 3 GB, and it is 0.4: it is bounded by the heap. We had recording at 50 minutes, and faster machines took 36.
- **One query was left running by mistake** when all 99 workers were destroyed. Eight minutes later, new workers with a newer build took it up.
- The oracle's thin check of `index` is now 407 pairs. Two of our own answers, on different clusters and builds, agree on 10 million.
