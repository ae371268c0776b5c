# The promises at `b8f591c0`, checked under faults

The tester of the promises recorded three histories on five members of etcd and five monitors: one plain, one with a full store, and one under retention. They had 43 rounds of faults, 1,266 queries and 165 flows through live runs.
Its checker was not tried on planted breaches. An older checker judged a fourth history, of 258 queries. "Held" means only that these runs showed no breach. This was before the fixes.

| promises | verdict | evidence |
|---|---|---|
| P1, P2, P3, P5, P11 to P17, P28 | held | every answer exact; every key and flow the same when read again |
| P4, P9, P41, P42, P44, P46 to P49, P225 | held | uploads, lengths and deletions after blackouts and lost disks |
| P8, P54, P90, P65 | held | two of five disks old, empty or damaged, also while two others were behind; no label, token or revocation went back |
| P18, P33 to P38, P59, P64 | held | in the older checker's run only |
| P27, P111 | held, lightly tested | the older checker flagged two expired lengths of a killed recorder's run; that looks like a false alarm, since the error says that the run has later ones |
| P51, P288, P324, P7 | **broke** | A1, A4. With faults of seconds, the full store stayed under 89% |
| P52, P53, P283, P285 | **broke** | A5, A3 (P52 also A1) |
| P112, P260, P92 | **broke** | A2. Also 27 of the 165 flows, all forward, were complete but not whole: 22 look like X3, 3 like X8, and 2 were empty (likely the data had not left the length asked about). All 65 backward flows were exact |
| P21, P100 | broke, known | a stalled query, a failed download and a stalled follower, all beginning under a cut between storage hosts (Z11) |
| P6's 20%, P20's times, P22, P23, P79 | not judged | the machine's load was 60 to 140 |
| all others | not reached |  |
