# W14. A search over a slow link failed on its user's quota

**Found by** the tester of the clients.

**How it showed.** "No room for more transfers", after 90 s.

**Cause.** It had 64 reads under way, and those that the node refused used up their minute.

**Two attempts failed,** and both were taken back. With at most eight reads under way the refusals ended, but bodies broke off, after 126 MB in 105 s.
With those reads also on the connection of [W20](w20-results-never-ends.md), one kept losing the race of health checks, whose replies wait behind the chunks on the same link.

**Fix,** at the third attempt (`client/src/downloads.rs`). A body is raced only once no read has got a byte for a second. A read's time for retries begins again whenever another read has got bytes.
With only that, the script had not ended after six minutes, since so many bodies at once kept breaking. So once one has taken 2 s, only four are read at once.
Reads that have failed twice go on one at a time, and on the connection of W20 once bodies keep breaking. `download` and all else that reads a recording from a cluster share this.

**546 MB came for 180,** so the script took 442 s. Racing a body for its own silence was suspected, but with that it was 550 MB. The control, with no limit on the rate, fetched as much, and in a folder each chunk was opened three times.
`events` cut the time into three windows, and a search reads whole blocks of the index, of which this recording had one. A cut is now made only if its blocks hold at most a sixteenth of the bytes (`a_search_is_cut_into_windows_only_where_that_reads_little_twice`).

**Cost.** A node that freezes in the middle of a chunk is left a second later.

**Test.** `an_answer_and_a_search_end_over_a_thin_link`.
