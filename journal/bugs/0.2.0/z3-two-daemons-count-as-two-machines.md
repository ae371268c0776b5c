# Z3. An upload was acknowledged on two machines

**Found by** the tester of the store.

**How it showed.** With two of four storage hosts dead, an upload was acknowledged. Its third copy was on a daemon that ran on a store which had been set aside, beside the first.

**Cause.** `Group::full_copies` counted daemons. We had assumed that Ceph gives a daemon without a place nothing to keep, but it fills a short group with any daemon whose log is recent.

**Fix.** Copies are a set of hosts, for acknowledging, sidelining and setting aside alike, and a daemon without a host is none. The witnesses' rule discounts such a stand-in too.
Ceph's own `min_size` still counts that daemon. So it now runs only while some object is on fewer than two hosts, and is stopped once that is over.

**Cost.** While it runs, Ceph may still take a write that needs no confirmation of copies, such as an answer or a label, on two machines.

**Test.** `copies_are_counted_by_host` and `a_stand_in_without_a_host_is_no_witness_of_its_own`.
