# Leaks across customers, and watches for them

## The problem

In a trial, a card number reached another customer's receipt in Base64. Contrail traced that one leak well, but "who else?" took a script of 31 lines: no command took a pattern as its sources,
or compared the customers at the two ends of a flow. Run in a loop, the script reported new leaks after 19 to 26 s, asked about the whole run each time, and died with its terminal.

## One question, however many secrets

| option | verdict |
|---|---|
| A term for each match, as the script had | A request holds about 4,000 terms, and a day has far more cards. |
| One query for each 2,000 matches | Each is a large saved query, of which a user may keep only a few, and each needs a replay of a cold run. |
| A pattern inside the engine's selector | Every pass and the graph would need the events' bytes. The specification would change. |
| **Terms while they fit, and wider ones beyond; the view matches the sources again** | Chosen. Any answer whose sources include the secrets gives the same leaks, so widening costs only time. |

The existing search gave whole matches and not groups, and looks for split matches once for each expression. So the view has a matcher of its own, which reads each event once for all expressions.
It joins events that are at most ten seconds apart. Without such a bound, the neighbour of a connection's first event would be sought through the whole run.

`--field` knew the customers of an event, but not of its bytes. With pipelining, one event has Ann's card and Bob's request, so the framing now divides an event into parts.
A flow is `possible` where the customers cannot be told, and `unnamed` where an end has none. The script reported those as leaks to "nobody", which would be every write to a database.

Our first version listed an output's first 100 inputs, and counted the rest without their kinds. A tester showed that 100 possible leaks could hide a certain one. It now lists the gravest, and counts the rest by kind.

## What a watch asks

| option | verdict |
|---|---|
| Forward from all secrets so far, into the new outputs | Its sources grow with the run, and each watch needs a query of its own. |
| **Backward from the new outputs to all inputs, and then match** | Chosen. The query does not depend on the pattern, so all watches on a run share it, even those of different users. |

The price is that a dense flow, such as a running total in every reply, makes each part's answer as large as the run. Such a watch falls behind, and says so.

**The parts are not saved queries,** though that was the plan. A query a second would push its user's own queries out of `queries_kept` within hours, and would cost a put and a commit each.
Nothing needs them saved: a part that is lost is asked again. It still passes the scheduler's admission, on its user's account, though not the user's limit on saved queries; the watcher allows a user eight parts at once.
An alert's link asks its question anew when it is opened, by the run's claim, so it outlasts both queries and fresh lengths.

## What lasts, and who runs it

| option | verdict |
|---|---|
| A job in etcd and the ledger, as a link is | Its cursor changes every second, and each change would be a commit and a put. Every rebuild would have to restore it. |
| **Plain objects in the store, and a version key in etcd as a hint** | Chosen. An emptied etcd needs no code at all. |

A cursor passes an output only once the store has its alerts, and an alert's ID is a hash of the watch, the claim and the two events. So an old cursor is as true as a new one, and two nodes may run a watch at once.
That made fencing needless. All cursors share one object, which is written every five seconds, and the node that is first for duties runs all watches.
One node is a limit: it checks 16 parts at once, and sifts two. Dealing the names out to the first few nodes would need only an object of progress for each.

A webhook is a name for an address in the settings. We had meant to check users' addresses against allowed prefixes, but a name leaves no parser to fool, and keeps the secret in a hook's address from users.

## Wrong guesses

- We thought that a part cost only by its own size. But to learn the customer of an old secret, `--field` read its connection to the end of the run, and so decoded the whole index for each part.
  A watch now reads a connection up to a minute after the event, and only the blocks that may hold it. A channel is still read from its start, since no parser's state is kept between parts.
- We thought that the expressions would be the cost of many watches. A profile showed the comparison of customers, which each watch made for every output.
  The secrets of all watches are now screened together, and each watch judges only the outputs that fail.

## Measured

`scripts/measure-watches`, on two or three nodes of two cores and the bundled Ceph. Each row is one run, at a load of 60 to 200 on 32 cores, with four or eight leaks.
Each of the hundred watches has its own expression, and each of those matches every card. The cores are those of all nodes, with their executors. The wait ends when a client that polls sees the alert.

| build | outputs a second | cores with no watch | with one | with a hundred | a leak is listed after, with one | with a hundred |
|---|--:|--:|--:|--:|--:|--:|
| debug, before the screening | 500 at most | 0.17 | 0.38 | 0.42 | 0.9 s; at worst 1.3 | 1.4 s; 1.6 |
| the same | not counted; the load of the next row | 0.29 | 0.62 | 1.05 | 1.3 s; 1.6 | 2.1 s; 2.3 |
| debug, with it | 4,800 | 0.29 | 0.61 | 0.70 | 1.4 s; 3.3 | 2.2 s; 3.3 |
| release | 500 | 0.14 | 0.26 | 0.34 | 0.9 s; 1.2 | 1.4 s; 1.9 |
| release | 5,300 | 0.24 | 0.54 | 0.57 | 1.6 s; 1.8 | 1.3 s; 1.6 |
| release | 5,400 | 0.27 | 0.61 | 0.58 | 1.6 s; 2.1 | 1.8 s; 2.1 |

So the screening took what a hundred watches add to an unwatched run from 2.3 times what one adds to 1.3.
One watch doubles the nodes' work. We did not profile that. A watched run always has a reader, so its recorder sends every save and its follower publishes each at once, which is probably most of it.
A save comes every second, so a mean wait of half a second is the least that this recorder allows.

These runs lasted two minutes, with nine secrets and one way to name customers. We did not measure a run of days, many old secrets, a hundred different fields, many watched services, or the wait while a node fails.
An independent test planted 218 leaks over 11 runs under 14 faults, among them an emptied etcd and killed recorders. Each was listed and delivered, and there was no false alert.
