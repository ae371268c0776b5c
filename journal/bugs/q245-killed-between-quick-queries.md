# Q245. Quick queries killed an accepted one's replays again and again

**How it showed.** On four nodes of one core under a mixed load, queries of 7 and 18 core-seconds were preempted nearly 90 times each, and took 80 to 91 s.
In the simulation, beside a link and two or three quick cold queries a second, a query of 2 s had been preempted over 500 times after 87 s, and had not ended.

**Cause.** A core has memory for two replays. The link's lease held one of them. The query ran in the other between the quick queries, each of which killed it, since a lookup does not wait for a replay to seal.
The floor looks once a tick at who is not running. It saw a query that ran, and a link that did not, so the link kept the lease.

**Fix.** A task that later jobs have killed three times counts as passed over, and its query as overtaken, until it has been left alone for 5 s (`Entry::is_harried`). So it gets the lease, which nothing preempts.

**Test.** `shares.rs` `a_query_whose_replays_each_quick_query_kills_still_ends_beside_a_link`.

**Cost.** For that time the floor has 55% of the cores, as for any overtaken query, so the quick queries' replays may take twice as long.

**What is left.** The query must still wait for the link's lease to seal: it takes 7 to 10 s in that run, and 15 to 19 s beside five quick queries a second. That is O3.
The real runs were not repeated. Their logs show the same quick succession of kills, but not who had the lease. They also show 10 to 15 s with no task at all, which this does not explain.
