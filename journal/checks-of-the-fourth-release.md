# Checks of the fourth release

Somebody who wrote none of the code checked 0.4.0 as a user would get it. **No data was lost, and no answer was wrong.**
The program had the code of `6e255ce5`, and the clean clone was of `e3b2ba3d`. All of it ran on ten cores of an overloaded machine, so no time here is a benchmark.

## Data of earlier releases

Each earlier program was built from its commit and wrote the data itself. Its own sequential pass gave the expected answers.

| made by | folders | answers about them | spools | lengths read back from its cluster |
|---|--:|--:|--:|--:|
| 0.1.0 (`363c7e0`) | 7 | 231 | it has none | 10 |
| 0.2.0 (`b8f591c0`) | 8 | 264 | 3 | 25 |
| 0.3.0 (`7e6c23d1`) | 10 | 330 | 3 | 26 |

**The folders** held built-in guests, and bare and Linux services that were stopped or killed. The earlier release had linked each one, or a copy of it if it was killed.
The facts, the first 500 events and all answers were equal, whether they were asked plainly, cold with the old cache, sequentially or after a new link.
The old graphs count as absent, as the changelog says. A crash's stack now has more frames, since it shows inlined callers. A folder of `scatter` ran out of time on one core.

**The spools** came from a recorder that was killed, one that was stopped during an outage, and one that had never reached the cluster.
The new `upload --spool` saved every byte that their clients had got back.

**Each cluster** had two linked recordings, a deleted one, a finished live run, eight stored answers, four tokens of which one was revoked, readers, a label and a hold.
It was checked in full three times:

1. After the upgrade, with both log lines that the changelog tells the operator to wait for.
2. After a second restart, which empties etcd.
3. From a copy whose etcd disks were deleted before the upgrade, after `accept-loss` and `cluster restore` of the old release's backup.

Everything was there each time, and the audit log still named all eight queries. The third case waits for `accept-loss`, as the guide to recovery says.
Our first script left that step out, and the cluster waited and named the command.

`scripts/check-upgrade` from 0.3.0 printed "nothing was lost". Sign-on, and an operator's own etcd and store, were not upgraded here.

## A clean clone

`make demo`, `make cluster` and `make release` succeeded, and so did the README's question to that cluster. The machine already had etcd, Ceph and the kit's tools.

Outside the checkout, the unpacked `.deb` started a cluster of three nodes with its own etcd and Ceph. A cold all-to-all query of 52,652 rows lost its coordinator,
and its answer equalled the sequential pass's. So did the linked answer, and the archive's program on one machine.
The wheel, in a fresh virtual environment, ran the example of its README against that cluster, and read as many rows.

## The scripts that reproduce earlier bugs

Testers of the earlier releases left 216 scripts, which are not part of the repository. Their names begin with the codes that [the bugs' entries](bugs/README.md) mostly use.

| outcome | scripts |
|---|--:|
| The bug is gone, and the script is unchanged. | 149 |
| The script no longer fits, and the bug is gone once it is adapted. | 20 |
| The script still fails. | 1 |
| The script gave no verdict. | 7 |
| The script did not run. | 39 |

Two of the 149 failed at first, while eight clusters shared the cores, and passed a second run. `d7` had stopped itself with "the machine is too slow".
`d5` had reported a deleted upload, but it looked over a minute after the acknowledgement, under a retention of 30 s.

### Adapted

| what has changed | scripts | adaptation |
|---|---|---|
| etcd needs no backup and no `accept-loss` | `d2`, `d3`, `y4`, `y5`, `y13` | A rebuild takes their place. `y13` also says who may sign on. `d2` has 25 lengths a second apart, since neither 0.3.0 nor 0.4.0 saved one every 20 ms on this machine. |
| nothing is acknowledged while the store is away | `aa4` | Only an acknowledged query or revocation must last. |
| a search that lacks time exits with 1 | `v7`, `w10`, `w13`, `x12` | The partial result is accepted. |
| an undeclared peer leaves a flow incomplete | `ab3`, `x19` | The clients are declared with `--outside`. |
| the guest's disk is read-only, and earlier kits are refused | `r8`, `v2`, `v3`, `v8` | The lock file is in `/tmp`, and the guests send `start 4`. |
| `link` defaults to `table` | `b1` | The script names `data`. |
| `--field` gives every possible value | `w21` | Each message ends with a newline. |
| the script did not find its place in etcd's file; we did not look for the reason | `aa1`, `z2` | `aa1` damages the bucket's name, and `z2` a shorter query. Each ran one round, whichever member led the start. |

### The one that fails

[`t6`](bugs/0.2.0/t6-blocks-need-more-memory.md) asks about a run with one message of 16 MiB, with a cache of 12 MiB. In its 1 GiB the query is refused as over budget.
Its control is refused too, and so is the query on 0.3.0, so blocks are not the cause.

In 1,400 MiB the answer is exact, but takes 375 s, against 14 s with the default cache. 0.3.0 had not ended after 500 s.
For minutes each new executor made one summary of about 2,000 instructions. We did not find out why the epochs become so short.

### No verdict

| scripts | why |
|---|---|
| `m7` | It reads an answer while the store is away, which now gets 503. |
| `c2`, `c10` | The 128 MiB a core of waiting rows that they need never built up. |
| `g7` | Its control must be killed at rising points of a 4 GB answer, but the later kills all found the answer written. The query then failed after six coordinators. |
| `c5` | Its control, a link of 6e9 instructions, had not ended in 240 s. |
| `ac1` | A user's 201st flow was answered, which was the first half of the bug. Then, with four users at once, a flow was refused for 5 s. The script does not say why, so overload is only a guess. |
| `ac2` | Without its backups, its control passed. The trial ran out of time. |

### Not run

- `hundred`, and five that need a release which is now refused: `y1`, `y3`, `y8`, `y9` and `y12`.
- `d10`, `d13` and `y10`, which are about etcd's `accept-loss` and `backup`.
- Six campaigns: `histories`, `histories-of-live-runs`, `followed-answers`, `half-alive-followers`, `overload` and `z-storm`.
- 24 for which no time was left, mostly about outages and slow queries: `a1`, `c4`, `c6`, `e4`, `e9`, `g2`, `m1`, `m2`, `m5`, `m14`, `u1`, `u4`, `u6`, `v5`, `v6`, `w20`, `y2`, `y14`, `z1`, `z5`, `z6`, `z7`, `z9` and `z11`.
