# W14. A search over a slow link failed on its user's quota

**Found by** the tester of the clients.

**How it showed.** "No room for more transfers", after 90 s.

**Cause.** It had 64 reads under way, and those that the node refused used up their minute.

**Open.** Two attempts failed, and both were taken back. With at most eight reads under way the refusals ended, but bodies broke off, after 126 MB in 105 s.
With those reads also on the connection of [W20](w20-results-never-ends.md), one kept losing the race of health checks, whose replies wait behind the chunks on the same link. A read whose bytes are still arriving should not be raced.

**Test.** None.
