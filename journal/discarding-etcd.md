# The supervisors discard an etcd that is in doubt

## The problem

etcd's database file has checksums only on its first two pages. After a blackout one member led from its disk, and the others copied its file. So one bad sector could reach all three.
Release 0.3.0 parsed that file, ranked the members by their damage, corrected flipped keys, lent sound files between hosts, and wrote values back. It was still not enough.
With 60 queries, 60 tokens and one damaged disk of three, a bit in a leaf's count lost a token, a bit in a bucket's name lost everything, and a sector of a branch page crashed every member.
In the last two cases, emptying all of etcd brought everything back from the store in 13 to 14 s.

## The options

| option | verdict |
|---|---|
| Check more of the file's structure | No such list is complete. 0.3.0 had about 800 lines of checks and repairs, and missed all three cases. |
| Let every member start from its own disk, and compare them afterwards | One old disk can then outvote an acknowledged write, and the members must still agree on which of them is right. |
| **Start empty, and let the nodes rebuild** | Chosen. Nobody judges a disk, and a majority of the hosts is enough. Every blackout costs a rebuild, and users sign on again. |

## How it works

- **Nothing is discarded before the store has it.** A node writes `/contrail/disposable` once it has copied everything. Each supervisor notes that as an empty file, in its data folder and in its run folder, since either may be lost.
  The note is only a name, so no flipped bit can change it. A supervisor that was away learns it from another's report.
- **Any majority of waiting members founds an empty etcd,** under a random generation whose key shuts the old daemons out. Two etcds cannot both serve, since each needs a majority of the hosts, and no store is started twice.
- **A partition or an election stops nobody.** A member without a quorum stops only if another has left: at once if the quorum cannot return, and otherwise after 20 s.
- **A single member rejoins as a learner, and is compared with the others before it gets its vote.** So is one whose log has leapt by 5,000 entries, since etcd may have sent it the leader's file.
  A difference, or three crashes on a copy, writes `/contrail/discard`, and all stop. That order disappears with the etcd that it is about.

## What it costs

The fault checker ran each loss once, on four nodes with about 400 queries and 80 recordings, with unoptimized nodes on a busy machine. No query was acknowledged for 4.6 s after etcd was emptied, 5.8 s after a rollback,
and 5.9 s after flipped bits and a blackout. The members were ready 1.2 to 1.5 s after an empty start. All three kinds of damage above now lose nothing.
A longer campaign of eight faults, with 3,314 queries and 394 recordings, broke no promise. In one of its faults the damaged leader crashed while another member was rejoining, and etcd was away for 31 s, of which 20 were the last member's patience.
The launcher's source lost 818 lines, net, and all Rust 446 with the new tests. The study had estimated 1,740 for the launcher, without counting new code.
Stopped cluster folders of 0.1.0, 0.2.0 and 0.3.0 started from their disks, and kept their tokens, revocation, recording and answer through a later empty start.

## Wrong guesses, and what was found on the way

- The guard's generations looked ready for this. But each remembers all earlier ones, and a report holds 64 KiB, which is about 3,000 blackouts. An etcd that is never resumed needs no rank, so its generation is only a random number.
- A flipped bit in the cluster's ID, in the guard's own note, made the disk look like another cluster's, and the member waited for ever. Disposable data now counts as ours if most characters of the ID match. The monitors are as strict as before.
- A monitor's supervisor confirms the store's copies by writing a revision of etcd. If etcd were emptied between its read and its write, that large number would have confirmed every later upload. The write is now conditional. This is from reading, and has no test.
- The first campaign that emptied etcd under load broke **QuerySaved** three times, once for each fault. A stream that was open looked its query up in the empty etcd, and ended with `unknown_query`.
  Such an error now reaches the reader only if a sound etcd gives it again.
- We hoped to delete the reader of etcd's log, about 350 lines. It stays, because a cluster of an earlier release must start from its disks once, and an old disk must not win then either. It can go when upgrades must pass through this release.
- That one start no longer passes over a damaged database. So the changelog asks for a last backup before the upgrade.

## Backups

`backup` is gone. `restore` writes a backup's keys below a prefix of their own, and the nodes copy from there what the store lacks. So it needs no empty etcd, and no order of steps.
It used to take a backup that names no cluster only into an etcd that had lost its data. Nodes now mend such a loss unasked, so the operator says `--unnamed` instead.

## Tests that are gone

`bad_sectors.rs`, `flipped_keys.rs` and the unit tests of the damage checks pinned the repairs. `disposable.rs` and `operating.rs` now test what users were promised, under random damage anywhere in a member's files.
The tests of `backup`, and of the order and refusals of the old `restore`, went with that code. Real backups of all three earlier releases are restored in their place.
`tokens_and_queries_come_back_from_a_backup_after_every_disk_of_etcd_is_lost` became the last round of the blackout test in `operating.rs`, with the same loss and no backup.
The planted bug that turned the guard off can no longer lose anything, so one that skips the ledger in a rebuild replaces it.
