# Answers that hid a part, and tables that their readers changed

**Only the first event was shown (ab3).** `sources --output 0- --text CARD --across` asked about every reply with the text, but its heading had room for one. `sinks --compared` and empty answers shared that code.
All three now list the events up to the limit, and count the rest. `--compared` also cleared each line's inputs, as if only one could have been asked about. A plain `sources` left out a matching reply that had no sources, and now counts it.
`why` and Python take one event, and `explain` marks the byte that it chose, so those were left alone.

**CSV (R12).** LibreOffice 7.4 read the plain table's `=1+1` as 2, `0171` as 171, `1/2` as a date and an exact time as 1.77243120112346E+018. `sqlite3` 3.40 cut a text at its NUL.

| option | why not, or why |
|---|---|
| One form with a byte order mark and escapes | Python's `csv` would take the mark for a part of `sink`, and every script would have to undo the escapes. |
| Cells of the form `="0171"` | They are formulas, and Excel allows 255 characters in such a text. |
| An apostrophe only before a doubtful text | Which texts are doubtful depends on the program and the locale. |
| XLSX | It has real types, and no apostrophes. But the command, the page and Python would each need a library. |
| **A second form, with an apostrophe before every text, time and long number** | Chosen. LibreOffice read all 16 test texts as text. Excel was not at hand. |

A NUL becomes `␀` in every form, Parquet and Arrow too, so that they agree, and since data frames get saved as CSV. The test `a_csv_table_says_that_it_is_utf_8` now asks for the second form, under a longer name.

**The page** keeps results for ever, since recordings never change. Three requests were no such constants: a search of many runs, the run that a name stands for, and a list that kept the previous list's events under a new heading.
A download's name had the first eight digits of its query's ID, which neighbouring queries can share.

**A diamond's field (F3).** Clang describes a class with `using Named::name` and one without it alike. So both are now refused with both names, and `chain.name`, which used to be answered rightly, needs its base under clang.

**`--peer` under retention** took an unknown peer for another peer. Listing those events was weighed, but a script would take them for the peer's. They are counted, and the command fails.
