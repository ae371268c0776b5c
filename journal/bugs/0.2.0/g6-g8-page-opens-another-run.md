# G6, G8. The page opened another run

**Found by** the tester of the page.

**How it showed.** The row "tuesday" opened "monday", and a run that was opened by name became its successor at the next search.

**Cause.** An ID may belong to several runs, and a name moves.

**Fix.** A row links to its claim, and an open view keeps to the claim that it first found. Such a link also outlasts the expiry of its length.

**Test.** In a browser, "a row opens its own run" and "a growing run that is open stays itself".
