# W5. No test guarded `RULES_VERSION`

**Seen.** By reading: after a change of the taint rules that forgot the constant, stored graphs would have given the old answers.

**Cause.** The constant was raised by hand.

**Fix.** The constant is now itself the digest of the conformance answers, and of the oracle's on 200 random guests under each policy. So the only way to make the test pass again also outdates the graphs.
A digest that is pinned beside a version could be changed alone. The edition would drop all graphs at every upgrade.

**Tests.** `the_rules_version_is_the_digest_of_what_the_rules_answer`. It fails when the oracle's `ori` is made to keep the lanes that it sets.

**Cost.** A new conformance case, or a change to the random guests, also outdates stored graphs.
