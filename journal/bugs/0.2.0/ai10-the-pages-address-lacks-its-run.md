# AI10. The page's address lacked the run that it showed

**Found by** the tester of the recorder and the clients.

**How it showed.** After a restart, a reload by name showed another customer's event. By ID, under retention, it called a new event expired.

**Cause.** Only the tab's memory had the run's claim.

**Fix.** The view adds the claim to its address, unless that has the ID of a run that has ended, or of a length with an earlier start.

**Test.** "a growing run that is open stays itself when a later one takes its name", among the page's.
