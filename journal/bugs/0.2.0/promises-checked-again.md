# The promises at `b915d2fb`, checked under faults

The tester of the histories ran nine loads on four cores. Four were of a new kind, with raced keys, cancellations, changes of claims, quotas, probes of access, audits and searches, on unequal hosts, under stalls of etcd and a lack of CPU.
Its checker caught seven planted breaches. No row was wrong. Its six finds came from reading, and not from these loads. "Held" means only that these runs showed no breach.

| promises | verdict | evidence |
|---|---|---|
| P82 | **broke** | AA1, AA6. Stale `PATCH`, `PUT readers` and `DELETE` requests did no harm |
| P9, P48, P50 | **broke** | only through AA1; held in all loads |
| P64, P65 | **broke** | AA1, AA2, AA3, AA5. In the loads, new requests were refused within 2 s |
| P66 | **broke** | AA5. Cancelling, deleting, renaming, releasing and sharing what is another's were refused |
| P13, P14, P27, P28, P47, P70, P304 | **broke**, in small ways | AA4, AA6; otherwise held |
| P2, P11, P13, P17 | broke, known | only when all of etcd went back; otherwise held |
| P21, P22 | broke once, not repeated | three small `duktape` queries stood still for 80 s or more, with four clusters on four cores. That began before the fault, and looks like the known starvation. It did not recur on quiet cores |
| P1, P3, P5, P7, P12, P15, P16, P18, P19, P29 (not its cores), P31 to P39, P59, P100, P242, P243 | held | |
| P4, P8, P41, P42, P44 to P46, P49, P52 to P55, P90, P282 | held | |
| P60, P111, P230, P231, P244, P264, P288 (`recordings_per_user`), P300 | held, in part | no `NAME@TIME`, split texts or bound on storage |
| P6's 20%, P20's times, P23, P79 | not judged | timing |
| all others, such as flows, sign-on, a full store, backups, upgrades, the kit and the page | not reached | |

## Leads

- An upload was refused at four of five recordings. Probably a `POST /v1/uploads` that timed out on a paused node left an unseen open upload, though its repeat succeeded.
- Read only: a request that is refused for the pool of requests gets no audit entry (`admit`, before `PendingEntry::begin`).
- Read only: a manifest for an unknown upload is acknowledged as any of the user's claims on that run, under another name (`finish_as`).
- Read only: a node that returns with an old audit spool drops later equal reads from etcd's leftovers (`inherited_entries`).
- Read only: the API takes users' own names such as `shop~eu` and `shop~us` for namesakes, so one ends the doubt about the other.
- Read only: a repeated `PUT graphs` restarts a link that was cancelled meanwhile.
