# S181. `sources` passed `--memory` for one huge event or row

**Seen.** A question about an output of 65 MiB took 157 MiB under `--memory 64MiB`, before it was refused. A linked answer whose one set had a million runs took 145 MiB as text and 240 as JSON, under 128.

**Cause.** S17 bounded how many events are held, and took each event and each row to be small. The event that was asked about was read twice over before anything else, even by `why`, which needs only its place.
A row was gathered whole, parsed whole and copied. JSON went through a tree with a node for each run, and text through all the lines of an event, of which six are shown.

**Fix.** An event is read only when it is shown, and only if that fits in half of `--memory`. An answer is scanned run by run, wherever its pieces end, so the runs can go to the disk within a row. JSON and lines are made as they are written.
The same questions now peak at 26 and at about 100 MiB.

**Tests.** `memory_bounds_a_question_about_a_huge_event` and `memory_bounds_an_answer_whose_one_set_has_a_million_runs`.

**Cost.** An event of over a twelfth of `--memory` is not shown, and the command fails, perhaps after it has listed others. As text with `--all` the limit is a 64th.
A node read any event whole to search an answer for the page. It now stops at one of over 16 MiB, and says that the list is cut short.

**Not done.** A client of a cluster takes each row whole, where `--memory` does not apply. `why` and `explain` were mended later ([S195](s195-why-and-explain-hold-whole-rows.md)).
