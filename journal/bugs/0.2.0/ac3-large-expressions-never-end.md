# AC3. An expression with many `\w` never got past its page

**Found by** the tester of upgrades and clients. The fix of W1 brought it.

**How it showed.** On 1.2 GB, `[\w.]{1,64}@[\w.]{1,255}` took seconds in 0.2.0, and now outlasted every client's timeout.

**Cause.** The automaton had grown to megabytes, but the cache of the library's lazy DFA stayed at 2 MiB. That was too small for it to be used. And a page searched 2 GiB, however long that took.

**Fix.** The cache may be as large as the automaton. A page of a search by expression has 64 MiB.

| user seconds for 22 MB, one run each on a busy machine | 0.2.0 | before | after |
|---|---|---|---|
| that expression | 0.04 | 2.73 | 0.28 |
| `\w{64}` | 0.06 | 1.88 | 0.15 |
| `\b\d{16}\b`, in text with umlauts | 0.21 | 0.89 | 0.57 |

**Cost.** Each of a search's eight threads may fill 16 MiB for each direction, where it had 2.

**Test.** `the_cache_has_room_for_the_lazy_automaton_of_an_expression_with_many_classes`, which asks the library and times nothing.
