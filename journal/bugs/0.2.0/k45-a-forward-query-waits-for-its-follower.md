# K45. A forward query on a busy service waits 8 to 20 s

**Mended in 0.4.0** by [logging in pieces on idle cores](../../live-answers.md), and not by the cure below. It broke P100 and P110, and cost time but no answer. It was a known issue, which [the benchmarks](../../followers.md#two-pairs-at-5e10) showed.

**Cause.** The query waits until the graph has the newest output. One thread logs, and other workers help only once the follower is twelve epochs behind. So a service that needs about a core or more lags, however idle the cluster is.

**The cure** is a pass of the query's own from the graph's tip, which would be a new method of answering. Helping sooner was [weighed before](../../followers.md), and would leave a lag of 6 to 11 s.

**Test.** `the_graph_of_a_busy_service_stays_within_two_saves_of_it`, in the simulation. It shows the lag, and not a query's wait.
