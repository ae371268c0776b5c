# RV8. A rebuild's second listing of the ledger undid its first

**Who found it.** The reviewer of 0.4.0, from reading. It was shown only in a test.

**Cause.** A listing can miss both copies of an entry that a compaction moves meanwhile, so a rebuild listed twice. But each listing made the index forget whatever it lacked. So the second decided alone, and a rebuild could end without acknowledged queries and tokens.

**Fix.** A listing that lacks a known object is repeated. That object's successor was stored before its deletion, and so before the next listing begins.

**What is left.** An entry is still missed if it moves during each of two listings in a row, and the index has never seen it or has just seen it go. The first node enters it within seconds.

**Cost.** One more listing after another node has merged.

**Test.** `ledger_tests/damage.rs`: `a_rebuild_loses_nothing_that_only_its_second_listing_misses`.
