# K33. A long answer was computed again from its first row

**Known** from the project's own runs at full size.

**How it showed.** After a takeover, readers waited for as long as the query had run. With losses more frequent than that, it could not end.

**Cause.** Only the index of a finished answer named its parts.

**Fix.** Every five seconds a coordinator lists the parts that the store has, with their last whole row (`answers/src/beginning.rs`). A successor copies those rows into its own parts, and asks only about the later events.
If a listed part is lost, it deletes the list, and the next attempt begins afresh.

It copies, and does not adopt the parts, so that the index keeps its format, and each attempt still owns its objects. The SHA-256 needs all rows read in any case.
A query that streams blocks lists nothing: a narrower query would not find its bookmark.

**Cost.** A successor reads and writes the stored rows once more, and holds one part more in memory meanwhile.

**Left.** A forward pass still crosses the summaries from its sources on, and a forward query over blocks with over 64 MiB of rows still begins again. So does a flow.

**Tests.** `a_successor_goes_on_from_the_stored_rows_unless_they_are_lost` and `a_beginning_has_only_whole_rows_that_the_store_has`. Both need the new calls, and so have not run on the old code.
