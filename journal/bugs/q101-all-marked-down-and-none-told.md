# Q101. Storage daemons that were all marked down at once did not hear of it

**Seen.** After `osd down` of all five, each stayed `active` on its old map, and the store served nothing for minutes. The fix of L51 can mark all down too.

**Cause.** The monitors give a new map to a daemon that is up, and daemons pass it on. With none up, it seems to reach only a daemon that is connected to the leading monitor.

**Fix.** Each supervisor reads the map every 2 s, and has a daemon that is down and does not know it try monitors until one tells it (`news.rs`). The first fix had it fetch the map, which caused L107.

**Test.** `daemons_that_are_all_marked_down_at_once_hear_of_it`. It sets no limit on the time, and without the fix it passes after about a minute, since daemons now and then speak to the leading monitor
by themselves. Silencing their beacons did not stop that. So `a_supervisor_has_its_daemon_ask_whether_it_is_down_in_a_way_that_cannot_block` checks that the supervisor acts, and fails without the fix.

**Cost.** That reading, and one more connection to the monitors for each storage host.
