# L100. A daemon whose memory goes back before it is missed is believed for a moment (open)

**Reasoned, not seen.** A storage machine is put back to a snapshot of its memory while the map still lists its daemon as up. That takes a restore within about three
seconds, or one while the monitors have no quorum. The daemon need not join, so no gate stops it (L51). It can say that an object is not there. If the other holders of a write
die in the same seconds, and two daemons that never had the write are running, the write is undone.

**What is done.** Its count of writes gives it away. No daemon is admitted beside it, and the leading monitor's supervisor marks it down within about 5 s.

**Why that is all.** It has the address, keys and epoch of the daemon that it was, and Ceph's daemons ask nobody before they believe it. The machine cannot tell a restore from a pause
without asking others, and its daemon runs as soon as its supervisor does. Only a check inside Ceph, on each message, could come first.

**Test.** None: it takes a virtual machine.
