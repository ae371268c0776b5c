# What the work after 0.4.0 added and weakened

A model that had not written `d3dca288` compared it with `87d7841e`: every row of the promises word by word, the changelog, the specifications, and the changed lines of the tests of clusters, the checker, the simulation, the engine and the commands.
Of the graph's and the compiler's tests, and of the page's, it compared only the names. Earlier entries of the journal call that work 0.4.0, and it is now part of 0.5.0.

## The promises that it adds

| promise | about |
|---|---|
| P330 | A watch raises an alert for every leak, or says why it could not. It reads only what its user may. |
| P340 | An unchanged rerun has the recorded events. A rerun opens no connection, and changes no file. |
| P341 | gdb sees the recorded state, and changes nothing. |
| P221, a new clause | A change to a writable path outlasts a killed recorder, and `fsync` waits for the host's. |
| P112, a new clause | Whoever may read all of a flow's recordings may read the flow. |
| the specification | Declared look-ups, and queries for the ends. |

Its guides also promise what `leaks` finds, and TLS in the recorder. The other changed rows are only reworded.

The tester of the clients called watches and TLS half built, and the other features whole. TLS lost data in plain use, of which the two worst causes are mended.
Watches still judge an open connection as if it had ended. Both are kept for now, with their bugs in the known issues.

## Promises and limits that it weakened

| what | now |
|---|---|
| `link` defaulted to `table`, against P202 and the stable commands. | Undone. |
| `--format spreadsheet` was gone, against P403. | It is taken again, and gives the CSV table. |
| A rolling upgrade from 0.4.0 would have stopped the cluster, against P58. | [Mended](rolling-from-0.4.0.md). |
| CSV has its texts as JSON strings, and no `_time_ns` columns (P206). Python's `to_csv` lost an argument. | Kept, since a client's text ran as a formula. The changelog has the step. |
| A linked answer of over 8 GB of text is computed on demand, where 10 GB were stored (P32). So it does not outlive its recording. | Kept, with a setting and a step in the changelog. This is a narrowing that nobody has ruled on. |
| Guests of the kits of 0.2.0 and 0.3.0 are refused, and not warned of (P407). | Kept. It is stricter. |
| A step of the clock counts at once, where it was doubted for 3 s. So a spike of over a minute now divides a run in two. | Kept, since the doubt made filters miss events. |

## Tests that it changed

| test | change | verdict |
|---|---|---|
| the scouted storm | It wanted over 17 races won by summaries. It now wants over 27 from that storm and a new one together. | Looser for the first storm's coverage. Every promise is still checked on its seeds. |
| refusals at half load | It has 48 seeds for 6, after it failed on those. | The same rate on more seeds, but a change after a failure. |
| a link that is taken over | The fault comes at a share of the link's calm time, and not after fixed seconds. | As strict. |
| a rebuild reads three objects | It has one member of etcd for three, and a copy of the store, after one failure whose cause is unknown. | The same count, on an easier etcd. |
| two tests that damage a folder in etcd | They also change the index's head. | Looser: damage that comes with no write is no longer met by the next request. |
| the checker | It accepts `busy` and `answer_lost` for answers on demand. | Those are promised, and the earlier campaigns must still store every answer. |
| a bare guest's messages | Two of its inputs gained a semicolon. | It follows a change of the default for `--field`, and no longer covers values that end with their event. |
| `scripts/pace-tests` | Fewer clusters run at once on a busy machine. | A lighter load, which can hide a starved store. |

Two tests of open bugs about lagging live graphs became plain tests. Fourteen names are gone. Nine were renamed with their code.
The three tests of the doubted clock and the two of the form for spreadsheets went with those mechanisms, and each has a successor for the new one.
