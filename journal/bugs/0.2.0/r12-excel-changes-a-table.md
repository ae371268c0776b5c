# R12. Excel changes a CSV table's times and letters

**Found by** a reading of what is assumed of outside programs.

**How it showed.** Nobody has shown it. Excel keeps 15 digits of a number, and takes a file with no byte order mark for the local code page.

**Cause.** CSV has no types, and names no encoding.

**Fix, for the page.** Its download is what people open in a spreadsheet, so it has the mark if it has letters beyond ASCII. The page's `download.spec.ts` tests that. No Excel was at hand.

**Open** for the commands, whose tables programs read. With a mark, Python's `csv` calls the first column `\ufeffsink`. And for the times everywhere: quotes do not stop Excel from reading a number, and `="..."` is no number to any other reader.
The `*_time` beside each is text, and exact. A second kind of CSV would be a new feature.

**Test.** `a_csv_table_says_that_it_is_utf_8`, which is expected to fail.
