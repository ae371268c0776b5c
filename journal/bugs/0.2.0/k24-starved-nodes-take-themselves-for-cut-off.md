# K24. Starved nodes took themselves for cut off (partly mended)

**Known** from the project's own campaigns, which had not been traced.

**How it showed.** We gave a campaign's four nodes, its store and its checker two cores, on a busy machine. It did not serve for 240 s after its first fault.

**Cause.** [Lapsed leases](k26-a-lapsed-lease-ends-the-work.md) were the wrong guess, or no longer the cause. 125 of 151 takeovers followed "this node is cut off". A node said that once its peers' echo was 0.4 s late, which happened 782 times, for up to 5 s. Nothing was cut.

**Fix.** A node whose own timers have been late within 30 s waits 6 s for the echo.

| one run each, with unoptimised nodes | queries accepted | takeovers | most attempts | median wait | nine in ten |
|---|--:|--:|--:|--:|--:|
| before, 403 s | 153 | 151 | 12 | 11 s | 120 s |
| after, 519 s | 267 | 57 | 4 | 6 s | 41 s |

**Cost.** A node that is both slow and cut off keeps its jobs 6 s longer.

**Left.** The second run got past its first fault, but then slowed to a few queries a minute, and a bulk query took 472 s. The same mistake is one level down: planners keep giving up workers that are silent for `SUSPECT_AFTER`, and with them their files.
Tasks were also preempted for memory again and again, which may be K27. Neither has been attempted.

**Tests.** `only_a_node_that_has_not_lately_been_slow_takes_a_late_call_for_a_cut`, written with the fix. `a_starved_cluster_whose_etcd_keeps_stalling_ends_all_that_it_accepts` is milder than this campaign, and passed before the fix too.

**Later,** [the rest was traced](k24-a-starved-cluster-makes-its-own-load.md).
