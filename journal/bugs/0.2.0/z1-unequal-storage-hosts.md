# Z1 and Y2. Beside one large storage host, groups lacked copies and did not heal

**Found by** the testers of the store and of the operator's tools.

**How it showed.** With the sizes of `deploy/cluster.toml`, `check-copies` failed after one death, or even before. After a second no upload was acknowledged.

**Cause.** Ceph draws a host by weight at most 50 times for each copy. Nearly every draw hit the large host again, and Ceph left the group short in silence.

**Fix.** After each start, a storage supervisor raises the tries to twenty times the total weight over the lightest hosts' (`placement.rs`). That mends existing clusters as they are upgraded.
No host weighs less than 1/128 of the largest, which bounds the tries.

Equal weights would have wasted the larger disks of a big store. One huge number of tries would be paid in full for every group and map while fewer than four hosts are in, which is when a large store can least afford it.

**Cost.** The bundle carries `crushtool`. The tries are at most 400,000 over the square of the hosts, so a store of dozens of very unequal hosts can still run short after it has lost nearly all its large ones (reasoned).

**Test.** `every_group_finds_its_hosts_beside_one_that_is_a_thousand_times_as_large`. The full campaign now has one host of twenty times the size.
