# L3. A bad option replaced every disk

**Seen.** After a stop, and a start with a `[ceph]` option under which no daemon runs, all five supervisors set their sound stores aside and made empty ones.

**Cause.** Three crashes counted as damage if the monitors' map had two daemons up. After a full stop that map is stale. Nothing read a store that was set aside.

**Fix.** A store is replaced only on two proofs. A daemon joins on an empty trial store, so the disk is to blame. And every placement group answers that two
running daemons hold all its objects. Until then the supervisor says what it waits for, and tries the store again every 30 s.

While objects lack copies, each `damaged-before-N` gets a daemon of its own, with no place in the map's tree. Ceph fetches from it what it lacks. Moving the folder back
would not do, since the new store may hold later writes.

**Tests.** `an_option_under_which_no_storage_daemon_starts_replaces_no_disk`, `stores_that_will_not_open_are_kept_while_no_running_daemon_has_their_objects`,
`objects_come_back_from_stores_that_were_set_aside`.

**Cost.** Replacing a damaged store takes one more format and start. While any group lacks two copies, a host with a damaged disk waits for an operator.
