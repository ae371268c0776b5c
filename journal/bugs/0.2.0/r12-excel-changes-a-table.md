# R12. Excel changes a CSV table's times and letters

**Found by** a reading of what is assumed of outside programs.

**How it showed.** Nobody has shown it. Excel keeps 15 digits of a number, and takes a file with no byte order mark for the local code page.

**Cause.** CSV has no types, and names no encoding.

**Open.** The file is exact, and each remedy makes it wrong for the programs that read it today. With a mark, Python's `csv` calls the first column `\ufeffsink`. Quotes do not stop Excel from reading a number, and `="..."` is no number to any other reader. A second kind of CSV would be a new feature. So nothing was changed.

**Test.** `a_csv_table_says_that_it_is_utf_8`, which is expected to fail.
