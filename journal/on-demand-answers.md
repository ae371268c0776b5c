# Answers that are too large to store

**Problem.** An answer above 10 GB failed, after writing 10 GB. All-to-all at full size has 300 to 600 GB of text. And wide linked answers that did fit were slow:
at 3e11 instructions on 80 real cores, all-to-all came at 42 MB/s, with three quarters of the cores idle.

Figures are for the routing server at 1e10, on three local nodes of two cores, in the development profile, at a load of 100 to 160. So only CPU times and sizes mean much.

## Where a stored answer's time goes

| core-seconds for each GB of text | event grain, 0.36 GB | byte grain, 8.1 GB | serial? |
|---|---|---|---|
| the workers' reading of the graph | 47 | 3.1 | no |
| the coordinator, in all | 7.7 | 5.3 | |
| of which SHA-256, BLAKE3 and copying | | 1.0 | yes; the rest is fetching and zstd, on several threads |
| the reader's node, from the store | 3.3 | 2.0 | the compact spelling is: 1.2 and 0.4 |
| the command line | 3.2 | 1.6 | yes |

So the coordinator can pass about 1 GB/s, which is not what held all-to-all to 42 MB/s. **Back-pressure did.** A task was suspended after 64 MiB of text that nobody had
taken, and a part has 130 to 400 MB. Parts are taken in order, so the rest of each was made on one core while all others waited, and one core makes 20 to 40 MB/s.
That text is in files, so the bound is now a core's share of a quarter of the scratch disk, up to 1 GiB.
We infer this from the rates and the idle cores. The change has not been timed on a quiet machine.

| option | |
|---|---|
| workers write their own parts | the parts' offsets, the whole text's SHA-256 and "every attempt writes the same objects" would all have to go, to save at most 10 s of a 10 GB answer. Not built |
| smaller parts | each reads the history of its running totals again: at 1e11, 66 parts cost 285 core-seconds where 34 cost 249 |
| **more unread text for each task** | one setting |

The next limit is the client, at 300 MB/s for the event grain. `contrail expand` read the 8.1 GB from the store in 5.4 s with four streams, where one took 15 to 18.

*Wrong guess:* that the client's time went on formatting numbers. With the graph reader's branch-free formatter, expanding took 3.7 times what SHA-256 does, against 3.5. We took it out again.

## Not storing it

| option | |
|---|---|
| store it all | 600 GB that is read once, if ever |
| let the user ask for an on-demand answer | nobody knows the size before asking |
| sample first, and then decide | first rows would wait for the history of the last sinks, on every wide query |
| **begin to store it; if the beginning forecasts too much, sample beside it** | an ordinary answer pays nothing, and a reader sees no break |

**A range is a query.** Narrowing the sinks' terms to some events gives just their rows. So ranges needed nothing new in the scheduler or the graph's reader, and
they work by the query's own passes too. The reader's node is the engine's client, and there is no coordinator to fail over: the cursor is all the state there is.

**The estimate.** With `answer_size` at 100 MB, so from samples of a few megabytes:

| | true | four estimates | done after |
|---|---|---|---|
| byte grain | 7.5 GiB | 3.3, 3.6, 13.2 and 13.2 GiB | 0.6 to 1.2 s |
| event grain | 346 MiB | 302, 303, 345 and 442 MiB | 4 s |

Most of the byte grain's text is a few reports, which a sample hits or misses. The default limit makes samples a hundred times larger. An exact size would cost as much as the answer.

**Slow readers.** A stored answer never waits for its reader. An on-demand one must, and a suspended task keeps its memory. So a range is computed in slices. A reader
that names no last sink gets a first slice of about 4 MB, since the page wants only a screenful, and each later one may be 16 times longer. A slice that has waited 20 s for its reader is dropped.
Under that load, the first rows of the 8.1 GB came in 0.17 s, and four streams read it all in 17 s, with the nodes' fronts at 9, 11 and 12 core-seconds.

## Linked answers of over 8 GB of text

All-to-all at full size has 300 GB of text, but only 30 GB of sets. So it wrote 300 MB of sets before it was sampled, and any answer below 320 GB of text was stored and hashed whole, at about 1 GB a second on one coordinator.
The graph is the compact form of such an answer already. So a linked answer now has a limit of its own on its text, `linked_answer_text`.

| option | |
|---|---|
| sample first, and start the query only then | Not built. The job has been admitted and has begun, and a query that proves small would have waited for the history of its last sinks |
| **start the sample at once, beside the query, if the plan reads much of the graph** | Chosen. A stored byte of rows makes about 4.5 bytes of text on `routing`, and a sample starts if eight would pass the limit |
| always finish the sample | Its last stripes need the whole run's history, which would take about a minute at full size. So it ends five seconds after its start, once the stripes so far prove the answer too large |

Rows lengthen as a run goes on, so an estimate from a sample that was cut short is too low.
