# The histories at `ea3d7db2`

The tester of the histories ran two earlier checkers, on one seed each, under kills, pauses, cuts, lost majorities, a blackout and destroyed machines. Neither found a breach.

| load | queries | links | uploads | faults |
|---|---|---|---|---|
| live runs, 120 s | 251 | 65 | 50 | 15 |
| cramped nodes, 100 s | 322 | 93 | 57 | 14 |

**Not reached:** flows through live runs, a full store under faults, the limits on uploads, takeovers of flows and long answers, and the triggers of the known bugs. So this is no check of every promise, and it saw no later fix.

**Broken,** by the other two testers: P8, P52 and P54 ([AM1](am1-a-damaged-structure-spreads.md)), P280 and P281 ([AM2](am2-an-early-accept-loss-accepts-nothing.md)), and P204 ([AN1](an1-a-ping-settles-another-request.md)).
All eleven simulations passed at least 600 fresh seeds each.
