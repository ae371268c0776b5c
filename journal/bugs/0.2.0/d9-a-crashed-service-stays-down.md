# D9. A service that crashes in an outage stays down

**Found by** the tester of the clients.

**How it showed.** The recorder waited for the cluster without limit, so nothing restarted the service. A piped recorder on a full disk exited at once, and its writer died.

**Cause.** Only a signal bounded the wait, and only live traffic was served unrecorded.

**Fix.** A crash counts as SIGTERM does, and the next recorder sends the rest. A pipe is read to its end.

**Not mended.** A guest that exits by itself still waits for the cluster, as the guide says.

**Test.** `the_recorder_of_a_crashed_service_exits_though_its_cluster_is_away`, `a_pipe_is_read_to_its_end_though_there_is_no_room_for_a_spool`.
