# L100. A daemon whose memory goes back before it is missed is believed for a moment (open)

**How it shows.** A storage machine is put back to a snapshot of its memory while the map still lists its daemon as up. That takes a restore within about three
seconds, or one while the monitors have no quorum. The daemon need not join, so no gate stops it (L51). The same holds for a restore in the 10 s for which a gate may stand open.
It can say that an object is not there. If the other holders of a write die in the same seconds, and two daemons that never had the write are running, the write is undone.

**What is done.** Its count of writes gives it away. No daemon is admitted beside it, and the leading monitor's supervisor marks it down within about 5 s.

**Why that is all.** It has the address, keys and epoch of the daemon that it was, and Ceph's daemons ask nobody before they believe it. The machine cannot tell a restore from a pause
without asking others, and its daemon runs as soon as its supervisor does. Only a check inside Ceph, on each message, could come first.

**Ways that do not work** (reasoned).
- Looking more often only shortens the moment.
- With `nodown` set for good, supervisors could check the survivors' counts before they mark anybody down. But the memory can go back after that check and before Ceph asks the witness,
  and a daemon that leads a group answers reads with no new map at all. It would also replace Ceph's detection of failures by one that a partial cut defeats (L105).

**Test.** `nor_is_it_a_witness_before_a_supervisor_has_looked`, which is expected to fail. It shows that the store goes on by the word of a daemon whose count has gone back.
It resets the count, and keeps the supervisors from their turn. The lost write itself has not been seen: the daemon's real memory and sockets go back only with a virtual machine.
