# G2, G3, G4, G5, G9. The page said what is not so

**Found by** the tester of the page.

**How it showed.** It said "read alone" where other inputs were not followed, ignored Peer in wide questions, marked whole events without a word, and showed a dead node's data as live.

**Cause.** Each text was written for one case, and shown in others.

**Fix.** The texts follow the question. Wide questions are disabled while Peer is filled, since a query cannot select by peer. A view that is retrying says that it may be out of date. **Open, of G5:** Path after *Next outputs*, IDs in the list of queries, reasons in a second tab, the count of links, and a leg whose recording was deleted.

**Test.** In a browser, "a wide question is not asked as if it heeded a peer". The changed texts have none.
