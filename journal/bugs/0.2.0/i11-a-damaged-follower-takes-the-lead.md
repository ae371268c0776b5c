# I11. A damaged follower that took the lead spread its damage

**Found by** the tester of the fix for [H2](h2-etcd-sends-the-leaders-damage.md).

**How it showed.** A sector went bad on one follower of etcd, and the other lagged. The leader was restarted. The damage reached all three, and an acknowledged query gave 500.

**Cause.** The earlier fixes kept a damaged member from leading. That cannot always be done: raft must elect it if it alone has the whole log. It then sends its database to the others, and they drop their sound ones.

**Fix.** No member drops a database before it has compared the new one with it (`etcd/mending.rs`). A value that is damaged in the new and sound in the old is written back through raft, if its key is still at that revision.
That holds for a rejoin, for a second after a blackout, and for a snapshot that etcd sends by itself. For the last, the guard holds the database open, and so can still read it once etcd has replaced it.
A join that was cut short left two earlier stores, and only the further one was compared. Now both are. Damage to a value that has since been overwritten no longer counts.

We rejected taking a lagging member's vote away, so that it would have to rejoin under its guard. Beside another member's rejoin, that could leave one voter.

**Cost.** A mended key gets a new revision, so a change that races with the mending is made again.

**Damage that also takes a record's key** cannot be written back, since etcd crashes on such a database. The cluster then waited for `accept-loss`, which lost what the damaged member alone had logged.
Now a member whose log must lead, and whose database is damaged, first copies a waiting member's sound database through that one's guard (`etcd/borrowing.rs`). It hides its own later snapshots, so etcd applies the rest of the log.
That adds a request to the guards' protocol, which an older guard does not answer. It needs a log that goes back to the sound database: etcd keeps five snapshots, 10,000 entries apart.
`damage_that_no_daemon_can_run_on_needs_no_operator_once_all_members_are_back` and `the_only_sound_database_and_the_only_whole_logs_are_put_together` show it.

**Tests.** `a_member_that_etcd_sends_a_damaged_value_writes_back_the_one_that_it_had`, `the_last_member_with_a_sound_value_writes_it_back_when_it_rejoins` and `it_does_so_after_a_blackout_too` failed before the fix.
`damage_that_no_daemon_can_run_on_leaves_the_sound_store_to_an_operator` shows the wait for a member that has crashed, and that nobody starts again.
