# AC2. After a config's folder was replaced, a second supervisor set the live store aside

**Found by** the tester of upgrades and clients.

**How it showed.** `down` exited with 0 and stopped nothing. The next `run` could not open the store that was in use, and renamed it as damaged.

**Cause.** A missing lock file was taken for no supervisor, and the lock had gone with the old folder.

**Fix.** If a process has data and no lock file, `down`, `start` and `run` look for its supervisor among the machine's processes. If there is one, they refuse, and say to put the folder back.
A lock on the data folder was weighed. But a running supervisor of 0.2.0 holds none, and it would keep an operator from unmounting a disk under a supervisor that waits.

**Left.** Two configs at *different* paths that name one data folder are not noticed.

**Test.** `a_host_whose_config_folder_was_replaced_is_neither_called_stopped_nor_started_twice`.

**Two more guards,** for a second config at another path. A supervisor of any role also locks its data folder, and waits while another has it.
One of an earlier release has no such lock, so a storage supervisor also waits while any program holds Ceph's own lock on the store. `a_store_that_another_daemon_has_open_is_not_taken_for_damaged` shows that one.
