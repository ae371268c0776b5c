# Where the documents of 0.2.0 contradicted each other

A reader who listed the promises found nineteen such places. Each is settled for the stronger side, unless both sides are true of different cases.

| | subject | how it is settled |
|---|---|---|
| C1 | `store_failed` after five minutes, or at once | Both: the first is a query's end, and the second a request's reply. The API's table says so. |
| C2 | when a job is `crashed` | **Not settled.** P30 stands, but a job still fails after five failures of mixed kinds, or five minutes of killed tasks. |
| C3 | a restored query runs again | P11 stands. The ledger keeps each query's end. |
| C4 | lifecycle rules in the bucket | Both: one for `audit/` alone is allowed. |
| C5 | every request is audited, within 5 s | P70 stands. The metrics, the list of nodes, and late or lost counts are open bugs, each with a test. To log the first two would make every idle node write to the bucket for ever; it was not tried. |
| C6 | no user fills the store | A store of the operator's own does not tell its size, so no share of it can be known. The guides say so. |
| C7 | a disabled user is refused in five minutes | P65 stands, and [the rest is an open bug](k21-a-disabled-user-keeps-access.md). |
| C8 | the recorder never stops its service | P46 stands. A pause for a hung disk is back-pressure, and ends within 20 s. |
| C9 | a recording is not deleted under a query | P48 stands. A flow pins its runs. **Not settled** for a restore that comes over a week late. |
| C10 | the meanings of `bad_recording` and `store_full` | The API's table lists all of them. |
| C11 | the statuses of `/readyz` | The OpenAPI document now has the 507. |
| C12, C13 | waits for a follower, and a stopped one | P100 stands. The guide now gives the true wait. **That a stopped follower's queries replay is not settled.** |
| C14 | a held run's IDs | Both: printed lengths stay good, and fresh ones expire. |
| C15 | the default policy | Both: a query that names none means `data`, and the page names `table` in what it sends. |
| C16 | a graph outlasts an upgrade | Both: it does unless the graph's own version changes, as it did in 0.2.0. |
| C17 | every request is safe to repeat | P28 stands. A sign-on now is. |
| C18 | no help but restarts | P52 stands. The waits that need an operator are open bugs. |
| C19 | the status of a signalled pipe | Both: 0, or 75 while some of it is in the spool. |
