# On slow machines the search for unfound objects did not end

**Found by** the two tests of [H4](h4-cut-write-of-a-new-object.md) and [K23](k23-cut-write-on-destroyed-disks.md) for objects' bytes, with six clusters on six cores.

**How it showed.** For five minutes the storage daemons stopped in turns, and the alarm went back and forth between "no running disk has them" and "yet to be searched".

**Causes,** as read from the logs and the code.

1. A proof needs findings from a time at which all holders were present. But a daemon is absent during its own search, so the leader replaced the order by a weaker one. The next searches then did not count, and a daemon's partial findings were marked down with it.
2. A stop ended after 15 s, which on those cores was about one object.
3. A group lists no unfound objects while its daemons meet. That was taken for "no running disk has them".

**Fix.** An order never weakens until the group has been clean again. A stop lasts for at least eight runs of the tool. An empty list says nothing.

**Test.** `a_daemon_that_stops_for_its_search_does_not_weaken_the_order`. The other two causes have none of their own.
