# M3. After a stall of etcd, a run has an owner and no follower

**Mended.** It broke P100. The reviewer of the design found it by reading, and the tester of the review's leads showed it.

**How it showed.** The run's lag only grew, and each query on it took 30 s.

**Cause.** The adoption was committed after its call had given up. Its key was under a lease that the node's other followers kept alive.

**Fix.** Followers have the rules of coordinators. Each ownership has its own lease. A lapsed lease lets another node begin, and does not end the work: the first to publish goes on, and takes the key.
A successor used to publish the unchanged tip at once, which ended its predecessor for no gain. Now a follower writes only a new tip, or when it is at rest, and each deletion follows such a write.

The two kinds share `Lease`, and not their transactions. A coordinator is fenced by its key, so a rival ends it. A follower is fenced by the record, so one that has its replay in memory can beat a rival that must restore it.

**Deleted.** The node's shared lease, `Ledger::let_go` with its retries, and `FIRST_TIP_AWAITED`.

**Cost.** One renewal every 500 ms for each followed run.

**Tests.** `an_ownership_without_a_follower_ends_though_its_node_follows_another_run`, `of_two_followers_the_first_to_publish_keeps_the_stream_though_its_lease_has_lapsed`, `followers_that_race_leave_one_whole_graph`.
