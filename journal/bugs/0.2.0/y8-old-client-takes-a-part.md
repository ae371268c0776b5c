# Y8. The commands of 0.1.0 took a clipped answer for the whole

**Found by** the tester of the operator's tools.

**How it showed.** They printed no row for an input that had expired, and exited with 0.

**Cause.** They pass over `kept_from`.

**Fix.** A node refuses them the rows of a clipped answer. They name no version, so they are known by asking for compact rows over HTTP/2 with no user agent.
Demanding a new header of all clients would have broken those of 0.2.0.

**Cost.** Another program that asks just so must name a user agent. 
**The rest.** At first the Python client of 0.1.0 still got the clipped rows. It is now known by asking for canonical text under the default user agent of `httpx`, since later ones ask for sets.
A script that does the same is refused too, and told to name itself.

**Tests.** `a_run_whose_start_has_expired_says_so_and_answers_for_what_is_kept`.
