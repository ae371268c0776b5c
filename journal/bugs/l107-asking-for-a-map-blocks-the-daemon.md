# L107. Telling a daemon that it was down could keep it from ever joining again

**Seen** in a test, which sent what the supervisor sent. A daemon was asked for `get_latest_osdmap` just as it learned that it was down. Its socket never answered again, and a debugger
showed the socket's one thread waiting for a map. Its supervisor needs that socket to admit it, so it stayed down while `status` said `ready`. No data was lost.

**Cause.** The first fix of Q101 sent that command to a daemon that it had just seen active. It seems that the command waits for a part of the daemon which is given no maps until the daemon has joined.

**Fix.** The command is no longer used. The daemon is made to connect to monitors drawn by lot, as for L105, until the leading one tells it.

**Test.** `a_supervisor_has_its_daemon_ask_whether_it_is_down_in_a_way_that_cannot_block`. It answers in the daemon's place, since the race cannot be forced.

**Cost.** If all daemons are down, hearing of it can take a few seconds more.
