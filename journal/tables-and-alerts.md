# Tables, and alerts

**Where a table is made.** The command line, the page and Python all need an answer joined with its events. A route on the nodes would be one
implementation in place of three, but would hold a view's turn for as long as an answer is long, and Parquet cannot be resumed at another node.
So each client reads the canonical rows, which do resume, and looks the events up. The tests hold the three to equal tables.

The price is that the API finds an event by its number and not by a position. Python and the page search among numbers, and list the
neighbours of an event that they know. The command line reads the recording's index instead. A route that looks up many positions at once
would close the gap; nobody has needed it yet.

**Which states need alerts.** Ceph serves its metrics from a manager, which we do not run, and the rejoin guard has none. The supervisors
already know each process's state, so `cluster status --metrics` writes it for the node exporter. A host that dies writes nothing, and a rule
on `== 0` would stay silent, so a recording rule counts a process that was seen within a day as not ready.

**A wrong guess.** We gave `contrail_degraded` a condition for a lack of etcd, and promtool's test of it passed. A real Prometheus never saw it:
a node that lacks etcd cannot check a token, so it refuses the scrape. We left that so, since a revoked token must stop working, and let
`up` tell. Since then the test has a real Prometheus read every series that a rule names.

**One CSV for every reader.** A spreadsheet ran a client's `=1+1`. The first fix added `--format spreadsheet`, which left the obvious option unsafe. No cell can be both the bare text for `sqlite3` and inert for Excel, so the text must be encoded, and the question is how.

| option | why not |
|---|---|
| An apostrophe only where a spreadsheet would change the text | Which texts those are depends on the program and its language: `MAR1`, `TRUE`, `1/2`. And a `like 'SET%'` would silently miss just the marked ones. |
| An apostrophe before every text | A spreadsheet that expects semicolons also begins cells within the text. Marks there cannot be removed again without a regular expression, which `sqlite3` lacks. |
| A safe text, and a column of hex beside it | It triples the file. |
| **A JSON string** | Chosen. It begins with a quote, has no tab or line break, can escape a semicolon, and every reader has a decoder. |

The second format is gone. So are the `_time_ns` columns of CSV, which Excel rounded, and which only repeated the time.
