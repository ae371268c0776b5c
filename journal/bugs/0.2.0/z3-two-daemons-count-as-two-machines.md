# Z3. An upload was acknowledged on two machines

**Found by** the tester of the store.

**How it showed.** With two of four storage hosts dead, an upload was acknowledged. Its third copy was on a daemon that ran on a store which had been set aside, beside the first.

**Cause.** `Group::full_copies` counted daemons. We had assumed that Ceph gives a daemon without a place nothing to keep, but it fills a short group with any daemon whose log is recent.

**Fix.** Copies are a set of hosts, for acknowledging, sidelining and setting aside alike, and a daemon without a host is none. The witnesses' rule discounts such a stand-in too.
Ceph's own `min_size` still counts that daemon. So it now runs only while some object is on fewer than two hosts, and is stopped once that is over.

**The rest.** While it ran, Ceph could still take a write that needs no confirmation of copies, such as an answer or a label, on two machines. Now Ceph's `pause` is set before its gate opens, and unset once it is down (`standstill.rs`). Copying goes on meanwhile.

| other way | why not |
|---|---|
| Raise `min_size` to four meanwhile | Two machines with two daemons each would pass. |
| Confirm the copies of every write | Answers and labels would wait for each recovery, as uploads do. |
| Give the daemon a place under its host | Ceph picks stand-ins without regard to hosts (`calc_replicated_acting`). |

**Cost.** Reads wait too, since Ceph has no flag for writes alone. So the daemon rests once Ceph has copied nothing for 30 s, and for twice as long each time.

**Test.** `copies_are_counted_by_host` and `a_stand_in_without_a_host_is_no_witness_of_its_own`. For the rest, `two_machines_take_no_write_while_a_store_runs_that_was_set_aside`, which failed without the pause.
