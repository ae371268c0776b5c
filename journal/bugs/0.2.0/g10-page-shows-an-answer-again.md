# G10. A removed reader could open an answer again

**Found by** the tester of the page.

**How it showed.** The same tab showed the answer after an unshare.

**Cause.** The page kept a finished query's status for minutes, and showed the answer by it.

**Fix.** It forgets the status when the user leaves the answer.

**Cost.** One more request for each visit. An answer that is on the screen stays there.

**Tests.** "a removed reader cannot open an answer again", in `web/tests/changes.spec.ts`.
