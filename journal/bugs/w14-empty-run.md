# W14. An empty run could not be linked

**Seen.** `link` failed with "the linked graph is damaged: there are no segments".

**Cause.** A bucket learnt its own number only from a segment's share.

**Fix.** `Work::WriteBucket` has the number, and an empty graph is published.

**Tests.** `a_run_of_no_instructions_is_linked`.

**Cost.** None.
