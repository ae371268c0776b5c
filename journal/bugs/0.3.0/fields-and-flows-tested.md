# Fields, flows, tables and the page, tried by a tester who did not write them

The tester is a model. It used the real programs, and compared each answer with its own client's log.

## `--field`

A client sent pipelined requests to a recorded nginx in packets of random lengths, with HEAD, chunks, `100-continue`, refusals and upgrades. nginx passed them to a backend.

| find | cause | fix |
|---|---|---|
| With a plain `^`, or a match that begins 700 bytes before its value, the default left out the right customer for 44 of 62 replies. | It matched each event, and then mended the seams. | Each direction is matched as one text. None of the 62 is wrong now. |
| A write to a log had only its own matches, though it held a part of another line. | An event was taken for a message. | An event has the values of its lines. |
| A reply that comes before its request's field, such as `100 Continue` before a body, named only earlier customers. | A request was taken to begin at its match. | A reply also gets the next value. Nothing in the bytes shows that the next request has not begun. |
| With lines, a request that got no reply shifted all later replies. | Only a surplus of replies was counted. | Any difference ends the framing. |
| A node refused more than 1.5 million events. | Each event took 32 bytes. | Each takes two bits. Values are counted as they are found. |

**How much of a stream to keep.** A fixed tail of 2 KB would miss long matches, and 64 KB would not fit for thousands of open connections.
A lazy DFA cannot say where a live match began. So a second expression is derived, which matches every beginning of a match, and only that end of the text is kept.
A test compares it with matching the whole text, for 300 random expressions.

**One reading is not enough.** A body `to=ann` that is followed by `POST` reads as `annPOST`. So the text is also matched in pieces, which end where the other side speaks or an event begins with a match. That only adds alternatives.

**Time,** one run each on a busy machine, for 2.5 million events on 2,000 channels. The field added 3.2 s to the question in 0.3.0, 6.5 s before this change, and 4.0 s after it.

Over HTTP, 1.7 million events took 4.2 s in 0.3.0, were refused before this change, and take 4.1 s now.

**What remains.** On a node, some hundreds of thousands of different values, or of framed requests, are refused as too large. A missing reply and a surplus one can cancel each other in a framing of lines.
A `^` does not match where a message begins in the middle of a line and of an event, and the guide says so.

## Tables

`sqlite3` and Python read 25 awkward texts back whole. LibreOffice runs `=1+1` in `--format csv`, just as it does in the table of 0.3.0, which had no guard. It runs none in `--format spreadsheet`.
But when it was told to expect semicolons, as spreadsheets in much of Europe do, it ignored the quotes, and took the end of `a;=1+1` for a formula. Such places now get an apostrophe too.
LibreOffice 7.4 ignores the byte order mark when it converts a file from the command line, and must be told that it is UTF-8.

## Flows

Nothing was found in these variants of the third tutorial: a declared listener, an unrecorded proxy before Redis, each recorder killed before its first save, a folder that is absent, and a recorded peer in a declared network.
Each was asked in both directions or with several declarations. A flow was complete while it went on only if the declaration covered the proxy, or a service that `--among` had left out. The guide warns of both.

## A search of one run

A search of one recording that lacked unsaved or expired time only warned, and ended with 0, and so did Python's searches. The command now ends with 1, and Python raises after the last event unless `partial=True`.
A listing with no text or peer still ends with 0. The search does not wait for a live run's next save, as one with a pattern does, since that would add seconds to every search. A later change made a search by name wait after all.
Python only warns if `since` is given and lies in the expired part of one run, because the page of events does not say so. Four tests that searched such runs now expect the failure, or accept it while the run goes on.

## Verdicts on changed tests

| tests | verdict |
|---|---|
| Those of the guesses in `fields.rs` and `peers.rs` | They follow the decided change, and still compare whole lists of groups. |
| The room that filtered events take | As strict: 300,000 values of 200 bytes exceed the new budget, as 90,000 did the old. |
| The byte order mark | As strict, for the form that spreadsheets now get. |
| `chain.name` under clang | As strict. It checks the refusal, both offered names, and GCC's answer. |
| `flows.rs` | As strict or stricter. Every flow that was incomplete still is, and the harness's declaration makes that harder. The removed tests were of deleted inferences. |
| `live_flows.rs`, and the flows of the commands, Python and the page | As strict. Only declarations and checks were added. |
| The search of an expired time, and `waiting.rs` | Stricter. |
| `rot_in_a_large_run_stops_the_very_next_acknowledgement` | It was an open bug, against the wording that P80 has lost. It became `rot_in_a_large_run_stops_the_acknowledgements_once_its_chunk_has_had_its_turn`, with the same workload. As strict as the decided promise. Its helper still bounds the acknowledgements, and demands the refusal. |
| Dropped lengths | As strict. The open bug's case at 65% is now demanded, and a cluster computes each kind of answer again. |
| `rollbacks.rs`, `retention.rs`, the slow provider and its outage | As strict, under the settings that were the defaults. No test has a slow provider under the new default. |
| A node that dies during a recheck | **It had ceased to cover the default.** It now runs under both settings, and by default demands that the user is never let in. |
| Greedy users | It follows a change of design: a newcomer now waits for a view. It has twice the users, and fails if one wait runs out. |
| Those of earlier releases' programs | They went with the code that they tested, as decided. |

This work itself changed what some tests of `--field` expect. A reply now names the next customer too, and `to=ann` before `to=bob` also reads as `annto`.
The greetings in `a_reply_gets_every_value_that_its_connection_has_carried` now end their lines, since `ada` before `GET` cannot be told from a value that a packet cuts.
In the page's test of framings, an event that holds a part of a line without a match now names the next customer too.

## The page

The tests of the four bugs pass in a browser, and so does a search that is repeated after another one. The other views that keep an earlier result while they load dim it, and belong to the same answer.

## A second reading of this work's own tests

A second model, which wrote none of them, read the differences. It ran nothing.

| test | verdict |
|---|---|
| `a_node_that_dies_during_a_recheck_keeps_no_disabled_user_in` | Stricter under the default, with the same limit of 60 s. **Slightly looser with a grace:** it used to fail if the session got errors such as 503 during the takeover, and now waits through them. It also ignores whether the user was let in meanwhile. |
| The search of the live run in mosquitto's test, in `programs.rs` | **Looser:** it accepts the status 0 or 1, and does not check that a 1 is for unsaved time. The events that it finds are still checked by the query that follows. |
| The tests of `--field` in `views` and in the page | As strict in form, since each still compares whole lists. The answers that they demand are less precise, because a reply also names the next customer. The added tests are stricter than any before. |
| `a_reply_gets_every_value_that_its_connection_has_carried` | As strict in form, on an easier input: its greetings now end their lines. The other case is left to `ann or annto or bob` in `views`. |
| The search by peer in `peers.rs` | It follows P264, and adds that no peer was unknown. It no longer shows that such a search can end with 0. |
| The searches in `retention.rs`, `across.rs` and `test_choices.py` | As strict or stricter. Each demands the failure that P264 decides, and Python's still demand their warnings. |
| `names.spec.ts` | Stricter: it only gained steps. |
| `download.spec.ts` | Stricter: its text also has a formula after a semicolon. |
