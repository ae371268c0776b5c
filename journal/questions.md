# Look-ups, the state and branches

On SQLite, a printed number had no source under `data`, a voiding `UPDATE` touched no output, and a crash could not be asked about.
[The specification](../docs/spec/questions.md) adds the policy `table` and two more kinds of sink. This is how they were built.

## `table` in native code

Any load may hit a constant, so every base register is live, as under `index`. But no union is made unless the page is read-only.
A load compares its address with the end of the last read-only page, and looks at the page's state only below that.

User CPU seconds for a cold narrow query on one core, the least of four runs, in a development build. The machine was at a load of
30 to 50, and equal code differed by up to a quarter, so only large differences count.

| guest, instructions | `data`, calls not exact | `data` | `table` | `table`, every register, throughout |
|---|---|---|---|---|
| `routing`, 1e9 | 2.52 | 2.69 | 2.64 | 3.26 |
| `sqlite`, 2e9 | 3.08 | 3.82 | 4.08 | 5.19 |
| `skew`, 1e9 | 1.25 | 1.31 | 1.27 | 1.18 |
| `blowup`, 3e8 | 0.72 | 0.77 | 0.67 | 0.76 |

The guess had been that making every pointer live would cost half of what `index` does, which is 3.4 times `data` on `routing`.
It is well within the limit of 1.5, so the commands for people use `table`.

## Other sinks are other outputs

A summary logged under `Observed::State` or `Observed::Branches` has those sinks as its outputs, one byte each, so no pass knows of them.
The first plan was to interpret only the range of the branches, and to use ordinary summaries everywhere else. That gives wrong
answers. Native code drops the taint of a register that cannot reach memory, and a loop's bound or a compared value is just such a
register. It may have been loaded any number of epochs before.

| option | why not |
|---|---|
| track every register in every query | about a quarter more for all queries on servers (the last column above) |
| track every register in all the summaries of these questions | none of an ordinary query's summaries could be used again |
| start from the last indirect jump, where every register is exact | finding it takes a replay before the query can be planned |
| **make every register exact at each call, and start from the last call** | chosen: the index of events gives that moment at no cost |

For `why` the last call is the request itself. A call is nearly always followed by a return, where all was live already.
The tests fail if either the rule for calls or the lead-in is taken out.

On SQLite at 1e10 instructions and six cores, in CPU seconds, from two runs each: a cold narrow query took 26 to 30 under `data` and
32 to 38 under `table`; `sources --fault` took 35 to 36, and `why` 35. A second `why` with a cache took 33, since summaries were kept under the whole question.

## Sharing summaries between questions

| option | why not |
|---|---|
| one job in the series of ordinary queries, with summaries of its own at the end | A planner would have two kinds of epoch, each with its own placement and eviction. |
| two jobs, of which the first hands its frontier to the second | Their cut must be one that the existing summaries have, and a forward or pruned pass needs three. |
| **a series of its own, which has the ordinary summaries that end by its lead-in** | chosen: only a worker's list of summaries changes, and two planners could already overlap |

A replay logs under the ordinary sinks up to the lead-in, and ends a summary there. So a question also warms later queries, and they it.

Core-seconds from `contrail-bench questions --jobs 32`, one run each, in a development build held to four or six cores of a busy machine. The first question of each kind is about the end of the run, and
the second about a random moment in its later half. A cold query checked the answers; the oracle does so in the tests, on short runs.

| guest | narrow, `data` | narrow, `table` | state | a second | branches | a second |
|---|---|---|---|---|---|---|
| `sqlite`, 1e11 | 339 | 365 | 398 | 34.8 | 388 | 44.3 |
| `sqlite`, 1e10 | 50.2 | 58.6 | 62.2 | 9.9 | 64.0 | 24.6 |
| `routing`, 1e10 | 54.6 | 63.5 | 71.9 | 0.9 | 63.6 | 5.5 |

On SQLite a second question costs far more than the part of one epoch that it replays. A trace at 1e10 shows why: the planner took the 32 cores for idle, and cut that part into 34 replays, each of which
spent about 0.7 s before it logged anything, probably compiling the guest.

A question about all of memory looks only at pages in use. A delta checkpoint used to leave out a page that had been written with
nothing but zeros, and zeros can be tainted, so it now lists such a page. Selections of up to 1 MiB do not depend on that.

## The order of `why`

The rank of the guilty input, on SQLite with 5,900 statements, under several orders. The questions are: a voided row, by an index;
the dearest of a customer's orders; `CASE ... 'FRAUD'`; the dearest of all; a voided row, by a scan; a `CASE` on a row found by name;
a count under a bound; and a voided row that `LIKE` never saw.

| inputs that branches read | 52 | 178 | 167 | 1,950 | 1,882 | 192 | 54 | 401 |
|---|---|---|---|---|---|---|---|---|
| read with the request, then the smallest set, then the latest | 15 | 14 | 1 | 1,508 | 1,510 | 189 | 3 | 12 |
| the latest read | 37 | 4 | 1 | 3 | 1,878 | 190 | 38 | 394 |
| the smallest set, then the latest | 4 | 5 | 1 | 1,508 | 1,505 | 190 | 4 | 6 |
| the branch with the fewest decisions | 1 | 4 | 1 | 2 | 1 | 2 | 23 | 4 |
| the branch that read the fewest inputs | 2 | 4 | 1 | 2 | 2 | 3 | 8 | 5 |
| **the branch's decisions times the set's size, then read with the request** | 2 | 4 | 1 | 2 | 2 | 1 | 8 | 5 |

The first was the obvious one, and it lists every row that a B-tree search compares with the key. What tells the guilty decision
from the search is that its branch seldom meets an input at all. The last order needs only a count for each branch, and no set.
It was chosen on these same trials, with one program, so it is still called a guess.

## Source text

DWARF names files but does not hold them, and a node has no source tree. Reading the named files from the user's disk would not serve
the page, and would let an ELF file choose what is read. So `embed-sources` puts a compressed archive in the ELF file, if asked.
