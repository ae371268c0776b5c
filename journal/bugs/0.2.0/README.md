# The bugs of 0.2.0

One file for each bug of `b8f591c0` that has been mended or attempted, and for each that a fix brought. [The known issues](../../../docs/known-issues.md) list those that are open.
All finders are models. The letter says which:

| letter | the tester of |
|---|---|
| G, W, D | the page; the commands, Python and HTTP; the clients and the recorder's host |
| V, X, R | the recorder; real services and flows; the kit against Linux |
| T, U, M | the engine; queries and followers; the leads of a review of the design |
| Z, N | the bundled store and etcd; read errors |
| Y, B | the operator's tools, twice |
| A | the promises, under faults |
| E, F, H, I | the fixes: of the recorder and the traffic; of queries and answers; of the store and access; and the later ones |
| AA, AB, AC | the histories; the core; upgrades and clients, all at `b915d2fb` |
| AD, AE, AF | the second fixes: of queries and followers; of the store and the ledger; of the recorder, searches and flows |
| AG, AH, AI | the histories; the operator's tools; the recorder and the clients, all at `55e080be` |
| AJ, AK | the third fixes: of the recorder and the catalog; of the scheduler and the nodes |
| AL, AM, AN | the histories; the operator's tools; the core and the clients, all at `ea3d7db2` |
| AS | nobody: the project's own tests |
| K | nobody: the project knew these already |

See also [what the fixes cost](costs.md), [the tests that they changed](changed-tests.md), and the checks of the promises [before](promises-checked.md) and [after](promises-checked-again.md) the first fixes, and [with rollbacks of etcd](promises-checked-with-rollbacks.md).
[The last check](promises-checked-last.md) was a short one.
