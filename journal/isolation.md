# Keeping narrow queries out from behind dear ones

Giving way and the number of places have since been [replaced](turns-and-suspension.md). The rule for overload stands.

**Problem.** In a loaded benchmark, warm narrow queries waited up to 100 s beside a cold `index` query that took 320 s. And at
three times the full load, accepted queries waited 88% longer, against a promise of 20%.

**The stall** was not profiled, but two things in the code account for it. Summaries that a running query held counted against
the cache, so an `index` query evicted all the others. The narrow query then had to replay, and a replay kept its core to the end
of its epoch: a third of 320 s.

| change | reason |
|---|---|
| A series that costs over four times another gives way at once. It seals what it has, and the rest waits. | Suspending it would keep its memory, and abandoning it would lose its work. |
| `index` time counts fourfold, and an `index` replay takes no place from the others. | Its target is an hour, and theirs a minute. |
| It gives up one core for each second of the other's work. | Tiny queries that each took every core could keep a long one from getting past its restores. |
| After a minute of giving way, it keeps an eighth of the cores. | Nothing may starve. |
| Eviction is by instructions covered for each byte, and summaries that no query holds keep a quarter of the budget. | An `index` summary is many times larger for the same span. |
| A wide query's launches, prunings and harvests run at the replays' priority. | They can fill every core. |

Simulated, a cold `data` query beside an `index` query waits 9% longer than alone (12 seeds, worst 10%). On 8 real cores at 1e10
instructions it took 11.5 s beside one and 17.2 s alone, which shows only that the stall is gone and that the machine was busy.
It still waits for the `index` replays to seal what they have.

**Overload.** Four replays shared the cores evenly, so each new one slowed all the others. They now take turns, by when each
would end if it had every core. Turns alone are not enough, since a full queue is longer than a half-full one. A queue that is
always short would meet the promise, but refuse a burst on a cluster that is mostly idle. So a node has four places, and two
while it refuses more replays than it takes on.

| median wait | full load | three times | |
|---|---|---|---|
| even shares, real | 1.63 s | 3.07 s | +88% |
| turns and the shorter queue, simulated | 14.9 s | 20.6 s | +38% |
| and every node takes its part if half have room, simulated | 14.9 s | 15.5 s | +4% |
| the same, real (4 nodes of 1 core, 80 queries each) | 0.82 s | 0.95 s | +16% |

The second row was a surprise. Nodes never finish a replay together, so a new query was dealt to the half that had room, and took
twice as long. The price of the last row is that 11 of 91 were refused at full load, where 2 of 82 were before.
