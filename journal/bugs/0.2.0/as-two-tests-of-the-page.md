# Two tests of the page that have failed now and then (open)

**Found by** CI.

**"running queries show their graph or their epochs".** Stopping the gateways for 12 s during its first question makes it fail. The query rightly gives up its graph and ends `warm`, while the test waits for `linked`.
To ask again would only hide that. A query keeps its graph through a stall if its coordinator has no summaries (`Driver::prefers_summaries`), so the test could force its state by dropping those after the link.
No command does so, and they outlast a restart. That was not built.

**"the page leaves a node that has frozen".** It did not fail with a browser that was slowed twenty times, with a freeze just as the second connection began, or with requests under way while the page was closed. Its cause is still unproven.
By reading, `hedgedFetch` races a node only until a reply's headers come, so a freeze within a long body would wait. This test's reply is short.
