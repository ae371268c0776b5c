# KB25. The ledger kept a slow store saturated, and no upload ended

**Who found it.** Two runs of CI failed `every_promise_holds_if_a_node_loses_its_disk_together_with_etcds_data` with "waited 240s in vain for the cluster to serve again". The tester of the metadata found the cause.

**How it showed.** A store that served 20 requests a second got four tiny queries a second. An upload of 180 bytes then took 62 s in place of 2 s. Each round of the ledger was stored 3.7 times.

**Cause.** A node repeated a round under a new name after a fixed 200 ms, up to five times, and had to delete each copy later. That takes every late put for a stuck one. In a store that is slow for all, the repeats were the load that kept it slow.
The first node also counted the interval of its listings from their start. Once a listing took 3.5 s, it listed without a pause and never compacted, so the listings grew.

**Fix.** `ledger/pace.rs` decides.

- A repeat waits four times the median delay of the last seven rounds, and at least 200 ms as before.
- Repeats that overtake nothing come out of a budget of four, which regains one in five seconds. A repeat that overtakes is free, so a store with a frozen machine never uses the budget up.
- While the median is above 200 ms, a node rests after each round for the excess, up to a second.
- The first node's chores count their intervals from their ends, and none displaces another.

The checker now says which condition it waited for in vain.

**Elsewhere.** The hedges of the store's client and of etcd's already follow the usual delay and take turns. Audit entries, marks, tips and revocations have one write under way and repeat only after a failure. [RV4](rv4-load-grows-with-an-outage.md) has the nodes' other loops.

**Not chosen.** A budget that counts every repeat. A frozen storage machine holds a steady share of the names, and would have emptied it in seconds.

**Cost.** Nothing changes while most puts take under 200 ms. Above that, a request that follows another waits up to a second more.

**Measured.** In the case above the upload now takes 5.4 s beside the queries, and 3.7 s alone. Each round is stored once. That is one run of an unoptimized build on a busy machine.

**Tests.** `ledger/tests.rs`: `a_slow_store_gets_each_round_once_and_fewer_of_them_until_it_is_quick_again`, `a_store_that_stalls_again_and_again_gets_few_repeats` and, for what must not change, `repeats_that_overtake_a_stuck_put_never_run_out`.
`starved_store.rs`: `clients_ask_read_and_upload_while_the_store_is_starved_and_it_gets_few_repeats`.
