# AC2. After a host config's folder was replaced, a second supervisor set the live store aside

**Found by** the tester of upgrades and clients.

**How it showed.** A new config was put in place by `mv` and `cp`. `down` then stopped nothing, and the next `run` renamed the running daemon's store to `damaged-before-N`, which the manual says to delete.

**Cause.** A supervisor's only lock was in the config's folder. The second daemon could not open the store, and its crashes counted as damage.

**Fix.** A supervisor of any role also locks its data folder, and waits while another has it. `down` orders such a supervisor to stop, waits for it, and fails if it stays.
One of an earlier release has no such lock. So a storage supervisor also waits while any program holds Ceph's own lock on the store.

**Test.** `a_store_that_another_daemon_has_open_is_not_taken_for_damaged` and `down_stops_a_host_whose_config_folder_has_been_replaced`.
