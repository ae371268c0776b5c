# L51. An old disk that joined without a fresh admission undid writes

**Seen.** Writes were on three hosts, and all storage hosts died. One daemon came back on an old disk without its supervisor, as on a machine that is
resumed from a snapshot of its memory. With the two hosts that had been away it served, and the writes were gone when the sound disks returned. The same
happened to an admitted old disk whose only fellow witnesses died as it joined.

**Cause.** The rule of L2 was checked by a supervisor, around a start. Ceph lets any daemon join at any time, and acts on it at once.

**Fix.** Ceph itself now enforces both halves, so no supervisor has to be quick.
- *Nobody joins unasked.* Each daemon has its own `noup`, which its supervisor lifts for one admitted joining (`gates.rs`, `applicant.rs`). The daemon is started at once, and waits.
- *No witness slips away.* While Ceph may still ask a returned disk about the past, the running daemons have `nodown`. Ceph waits for the word of every daemon that is up, so a
  dead witness stops the groups. It is then marked down in the same map as the disk that needed it (`plan.rs`). Mostly the store has settled without the disk, and nobody is held up.
- *A false alarm is no start.* A daemon that was cut off or frozen must stay a witness, or a cut beside one dead host would wait for an operator. Its count of writes tells it
  from one with an old memory. The monitors' supervisors note the counts every 5 s and before each acknowledgement, and a daemon that counts fewer is marked down (`tallies.rs`).

Any supervisor takes the next step, one at a time (`turns.rs`). So storage hosts can be upgraded first, and one that dies leaves nothing stuck.

**Tests.** `a_daemon_that_joins_on_an_old_disk_without_a_start_undoes_no_write`, `an_old_disk_whose_fellow_witnesses_die_as_it_joins_undoes_no_write`,
`a_daemon_that_runs_on_with_an_old_memory_is_no_witness`, `a_daemon_that_was_only_taken_for_dead_is_still_a_witness`, `a_joining_that_is_cut_short_leaves_no_daemon_held_up`.
The first used to wait until the store served from the old disk, which is the loss itself. It now waits for that or for the refusal. No test restores a real memory: one resets the count.
Without `noup` the first fails with 404, and without `nodown` the second does.

**Cost.**
- A daemon that was wrongly marked down needs its supervisor to rejoin, which takes about a second more.
- While daemons are held up, a killed one is noticed after about 4 s and not at once. One that is half alive can stall its groups for 45 s, and twice as long at each further attempt.
- A supervisor that dies in its turn delays other joinings by 20 s.
- An acknowledgement takes one more question to each daemon, and one more write to the monitors.
- Going back to an earlier version takes two commands for each storage host.

**Ways that do not work.**
- Watching the witnesses during the boot (L50) only shortens the second case.
- Taking every daemon for a suspect by the monitors' old maps alone (tried): when the note of the settled epoch was missing, daemons that had long served were sent back to wait.
- A counter on the disk, in seconds (reasoned): it misses the last second's writes, and says nothing of what to do with a disk that is known to be old.

**Later.** The fix caused three stalls, L105 to L107.

**Not covered.** See L100.
