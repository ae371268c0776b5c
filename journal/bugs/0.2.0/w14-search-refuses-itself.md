# W14. A search over a slow link failed on its user's quota

**Found by** the tester of the clients.

**How it showed.** "No room for more transfers", after 90 s.

**Cause.** It had 64 reads under way, and those that the node refused used up their minute.

**Fix.** A recording has at most eight reads under way. **Cost:** less throughput on a fast link with a long round trip.

**Test.** None.
