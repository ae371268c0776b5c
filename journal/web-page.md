# A page for answers of any size

**Problem.** An answer is positions, and a person reads events. It may also be huge on either side: one statistics report in a
run of 1e10 instructions has 252 rows and 246,400 inputs behind them, and one window has 20 million rows.

**Choice: the server pages, with a cursor for each side.** A page is 25 outputs, 25 of the inputs behind them, and the ties
between those. It reads the stored answer from a sink, as a resumed stream does, so nothing is indexed or kept, any node can
serve it, and a query pays nothing unless somebody looks. Two other designs were rejected on paper, and not built:

- *Stream the rows into the browser.* The report alone is 49 MB, and the browser would then need the event index too.
- *Write an index or a picture beside each answer.* Every query would pay for it before its end marker.

**Measured** under `contrail ui`, test profile, at a load of about 60 from other work; routing server, one request each.

| answer, at 1e10 instructions | its text | first page | picture |
|---|---|---|---|
| a report | 49 MB | 0.11 s, 59 KB | 0.23 s, 15 KB |
| all to all, by event | 363 MB | 0.07 s, 62 KB | 4.2 s, 42 KB, for the first 256 MiB |
| 300,000 outputs, by byte | 746 MB | 0.07 s, 124 KB | 2.2 s, 23 KB, for the first 256 MiB |

At 1e11, the whole timeline takes 2 ms from the manifest, and counting half an hour of it exactly takes 0.37 s. A text that occurs
once, near the end, is found in 1.1 s and seven requests. With an answer of 32 million rows open, Chromium held about 30,000
elements, and its longest task was 0.2 s in one run and 0.6 s in another, while loading, paging and pointing.

**What real answers showed.** All the browser tests passed before any of these was seen.

- In the report, pointing at a number lit up nothing: its 33,316 source bytes were not among the first 25 inputs. Each tie now names
  its first source, and a click turns the inputs to it.
- A map arrives in messages of a kilobyte and more, and one marked name filled the column. Lines without marks are now folded.
- "About 1 s left" stood for three seconds on the skewed guest, because the last 5% of the instructions was half of the wait.
  The guess now also takes the slowest worker's own forecast, and said 2 or 3 s through most of such a tail.

**A miss.** The picture of an answer beyond 256 MiB comes in parts. Sampling would cover the whole, but would drop the lone event
on a quiet channel, which is what one looks for.

**One set of routes.** `contrail ui` could have started a cluster of one, but that needs etcd and a store. The routes for people
now need only a `Service`, which one machine gives from its engine and a temporary folder.

**Building.** A build script that ran npm would slow every `cargo check`, and fail wherever Node.js is missing. Committed output
would go stale. So `make` builds the page, and cargo takes whatever is in `web/dist`, which exists in every checkout: cargo reruns a
script on every build if a path that it watches is missing. Vite stays at 6 and Playwright at 1.60 because Debian 12 has Node.js 18.

**Testing a running query with no race.** A fast machine ends any query before a test can look. So the test stops the store's
gateways and asks for an answer larger than a coordinator can hold, which keeps the query running until the test cancels it.
