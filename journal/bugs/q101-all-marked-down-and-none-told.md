# Q101. Storage daemons that were all marked down at once did not hear of it

**Seen.** After `osd down` of all five, each stayed `active` on its old map, and the store served nothing for minutes. The fix of L51 can mark all down too.

**Cause.** The monitors give a new map to a daemon that is up, and daemons pass it on. With none up, it seems to reach only a daemon that is connected to the leading monitor.

**Fix.** Each supervisor reads the map every 2 s, and has a daemon that is down and does not know it fetch the latest (`news.rs`).

**Test.** `daemons_that_are_all_marked_down_at_once_hear_of_it`. It sets no limit on the time, and without the fix it has passed after a stall of 40 s. What ends such a stall is not known.

**Cost.** That reading, and one more connection to the monitors for each storage host.
