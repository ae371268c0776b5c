# Z4 and K6. Damaged copies were never found, and `check-copies` vouched for them

**Found by** the tester of the store, and a reader of the code (K6).

**How it showed.** Four disks in turn returned with a bad sector in one chunk. All seemed well each time, and then the recording was lost.

**Cause.** Nothing asked for a scrub, Ceph's weekly one repaired nothing, and `check-copies` passed `inconsistent`.

**Fix.** Ceph now repairs what it finds. After each start on a used store, the supervisor has all its groups scrubbed (`scrubbing.rs`), and `cluster status` says `checking` until then.
`check-copies` fails for a group that is known to be damaged. Such a group is scrubbed again, and raises the alarm. For etcd's part of K6, see [Z2](z2-restart-spreads-etcd-damage.md).

At first a host's check took 90 s on an almost empty store, since Ceph skips two of three chances to begin a scrub. `osd_scrub_backoff_ratio = 0` ends that.

**Left of K6.** Bytes that rot under a running daemon are found within a week. Only a read can show them, so a shorter period would narrow that and never close it. `nobody_vouches_for_a_copy_that_has_rotted_under_a_running_daemon` is expected to fail. In a store of the user's own, nothing of ours reads old chunks again.

**Cost.** Each start of a storage host reads all copies of its groups once, in the background. At first `check-copies` [did not wait for that](i12-check-copies-precedes-the-scrub.md).

**Test.** `a_bad_sector_on_one_disk_after_another_loses_nothing`, and the strike `bad-sectors`.
