# The promises at `55e080be`

The second tester of the histories wrote this.

"Held" means only that these runs showed no breach. They are small: two clusters shared four cores, on a machine with a load of 100 to 270.

| run | size | faults | outcome |
|---|---|---|---|
| `histories-of-live-runs --seed 9301 --sabotage`, unchanged | 206 queries, 535 streams, 46 links, 45 uploads, 51 lengths | 17 | no breach |
| `histories --seed 9303 --sabotage`, unchanged | 180 queries, 364 streams, 51 links, 42 uploads, 17 lengths | 12 | one P21 breach, see below |
| `AG-histories --seed 1` | 1,219 requests, 21 flows, 21 searches, 74 tries to sign on. No queries, by a mistake of mine | 7, with 3 rollbacks | AG6 (4) |
| the same, seed 2, store at 78 to 88% | 3,079 requests, 66 queries, 20 flows, 120 searches, 116 tries to sign on | 9, with 4 rollbacks | AG7 (3). One sign-out got 503 for 70 s, probably AG6 |
| seed 3, store filling from 61 to 85% | 1,391 requests, 42 queries, 7 flows, 10 searches, 56 tries to sign on | 13, no rollback | no breach |
| seed 4 | 2,586 requests, 96 queries, 14 flows, 15 searches, 70 tries to sign on | 8, with 4 rollbacks | AG4 (26), AG6 (2), AG7 (1) |

That is 66 faults, of which 11 were rollbacks of all of etcd. Every breach that was planted was caught.
`AG-histories` is that tester's own load and checker. It kills, wipes and pauses, and cuts no link. AG7 came from it. The other finds came from reading, and it showed AG4 and parts of AG6 too.
Some runs of AG2 to AG4 and AG6 shared one cluster, through a wrapper of the same scenarios.

| promises | verdict | evidence |
|---|---|---|
| P8, P9, P17, P19 | **broke** at a rollback | AG1. Otherwise held |
| P64, P65, P300, P302 | **broke** at a rollback | AG2. No revoked, expired, signed-out or disabled token got in, in 2,334 uses of 266 tokens |
| P92, P112, P260, P264 | **broke** | AG8 with no fault; AG3 and AG6 at a rollback. All 48 complete flows of the histories' 62 were right, as were the 166 searches |
| P34, P243 | **broke** at a rollback | AG4 |
| P48, P281 (kept bytes) | **broke** at a rollback | AG5. No deletion was undone |
| P288 (`uploads_per_user`), P301 | **broke** at a rollback | AG6 |
| P27, P90, P282 | **broke** at a rollback | AG7, AG3 |
| P21, P53 | one breach, not repeated | a small query took over 60 s beside a cut gateway. It kept advancing, and got 5 s of CPU in 75 s, so it looks like starvation |
| P1 to P5, P7, P11 to P16, P18, P22, P26, P28, P31 to P33, P35 to P39, P41, P42, P44 to P47, P49, P52, P54, P55, P59, P100, P111, P242 | held | |
| P6 (refusals), P10, P29, P51 and P288 (deleting, 88% at most, `recordings_per_user`), P60, P70, P87, P225, P227, P304 (sign-ons) | held, in part | |
| P6's 20%, P20, P23, P79 | not judged | timing |
| all others, such as backups, upgrades, own etcd and S3, hostile clients, one machine, the kit, Python and the page | not reached | |

## Leads, all from reading

- AG1, AG3, AG4 and AG6 after a loss of etcd and `cluster restore`.
- A rollback between `enter` and the receipt in `Keeper::store` leaves a receipt without its entries. No rebuild enters that round, and `prune` deletes it.
- From 89%, the ledger stays on the nodes' disks. A node that is paused through the rebuild may never see `check_etcd` fail, and so not enter its rounds until there is room.
- A node that dies in a session's recheck holds the turn for 40 s, in which others apply the outage's grace to a disabled user.
- A query that ran at the snapshot, was cancelled, and has expired since, runs again (AE4's other half).
