# G2, G3, G4, G5, G9. The page said what is not so

**Found by** the tester of the page.

**How it showed.** It said "read alone" where other inputs were not followed, ignored Peer in wide questions, marked whole events without a word, and showed a dead node's data as live.

**Cause.** Each text was written for one case, and shown in others.

**Fix.** The texts follow the question. Wide questions are disabled while Peer is filled, since a query cannot select by peer. A view that is retrying says that it may be out of date.
Of G5: *Next outputs* closes Path. The list of queries looks up the run of an earlier length. A refused token's reason is kept where every tab sees it. A flow marks a recording that is gone. The count of running queries says that it includes links.

**Tests.** In a browser: "a wide question is not asked as if it heeded a peer" (G3), "an input that touched no output is found where it was compared" (G2), "a growing run shows all that is saved" (G4),
and "a view whose node has stopped answering says that it may be out of date" (G9). G5 has steps in `changes.spec.ts`, `cluster.spec.ts` and `services.spec.ts`. The count's new words have none.
