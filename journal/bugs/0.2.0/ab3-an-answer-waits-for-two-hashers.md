# AB3. A computed answer waited for another user's two large ones to be hashed

**Found by** the tester of the core.

**How it showed.** A query of 2.4 s was still `running` after a minute, beside two with 97 GB of text each. In all three, several sinks shared a set of over 5 MiB.

**Cause.** A hasher kept one of its node's two places for such sets for as long as it held one, even while it waited for rows.

**Fix.** Hashers take turns of half a second. One that gives way drops its set, and later reads the answer again from the row at which it stopped. One that has spelled a set's last row gives its place up at once.

**Cost.** While more than two such answers are hashed on a node, each turn reads its set again.

**Test.** `hashers_of_large_shared_sets_take_turns`.
