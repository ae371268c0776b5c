# A node's index of the catalog

## The problem

Every name, and every page of a list or a search, read all folders from etcd. With 1,501 recordings and 11,300 queries, a query by name made etcd send 1.4 MB, one page of a search 2.9 MB,
and `contrail queries --running` 100 MB. A search of all therefore cost the square of the catalog, and so did filling it, since each upload counted its user's quota from a whole listing.

A cache with a lifetime would have been simple. But a removed reader must be out at once, a name must mean the save that was acknowledged a moment ago, and a quota must be exact.

## Options

Only the last was built. The others were weighed by reading.

| option | verdict |
|---|---|
| Keys in etcd for each name, label, owner and time | Every writer, the rebuild and the migration would have to keep six more kinds of key true. Patterns and readers would still need a scan. |
| A copy in the node, proved by a condition on the whole prefix | etcd loads every value to judge such a condition, so it would send little and still work as much. |
| A copy, refreshed from 256 counters that each cover a part of the folders | It needs no watch. But 300 live runs change nearly every counter between two requests. |
| A copy by a watch, proved by a progress notice | etcd 3.4.23 can send that notice ahead of the events that it stands for. |
| A copy by a watch, proved by writing a key and waiting for it | Each read would need a round of consensus, and a full etcd would refuse it. |
| **A copy by a watch, proved by reading a head key that every writer changes** | Chosen. A request costs one small read. |

The head has a random value, so it also shows whether another member has the same history, and the watch can go on there without a new listing. Whenever anything is in doubt, the node
lists the folders, as it always did. So a watch that never works costs what the old code cost, and two seconds more.

The cleaner and the rebuild still read etcd itself. They look at every folder anyway, and they must not depend on what they repair.

## What else grew with the square

| what | now |
|---|---|
| The list of queries read 25 records at a time, and etcd counts the whole rest of a range for each read | One read of 201 keys comes first. `--running` goes by the keys of the running queries. |
| A run's lifetime looked for its namesakes among all claims, for each unfinished run | They are grouped by name once. |
| A user's lengths were counted by one request for each run | 120 runs share a request. |
| A flow marked the newest length of every live run as asked about | It marks those that it reaches. A search over HTTP marks those in which it finds something. |

Two costs remain. A lasting length lists all chunks of its run, and the cleaner lists every folder's lengths in the store every ten minutes. Neither was measured.

## Searches

A page was one recording, and each page waited for its audit entry to be stored. Two things kept a node from simply searching many at once.

- A user may have two of a node's four views, which are sized for 48 MiB each. A view now has eight shares, and a search of up to 2 MiB of events takes one.
- The reply had to stay right for clients that know one recording a page. So the further pages hang on the first as `following`, and only if the client asks.

One node makes all pages of a reply. Forwarding parts to its peers would have needed a protocol, and a second place that checks rights and writes audit entries.
The command does spread its recordings over the nodes, 48 at a time.

## Flows among too many runs

A running flow's record in etcd lists every run that may take part, and pins each. At 16,000 runs that is 5 MB, and etcd takes 1.5 MB. Moving the list to the store would still have left 16,000 pins for each flow.

But a flow can only go back in time as far as some process kept the bytes, which for services that restart daily is a day for each crossing. So a flow now takes the 1,000 runs that are nearest in time.
A connection that was opened beyond those is `not_followed`, and the flow is incomplete. That includes a connection between two runs that were both taken, since a run that was left out could be a rival for it.

## What went wrong

The first version read the head at the listing's revision, and failed the request if etcd had been emptied in between. A test of rollbacks found that.

With the views' shares alone, a debug build took 21 s to search 300 live runs on a starved machine, which is as if it took them one by one. A recording that is being opened is charged for its worst case, so a user
can open only three at once, and each of those waited for seven round trips to find its manifest. A search now fetches the manifests first, and a run's newest manifest is read by its name.

## Measured

The repository's `scripts/measure-rebuild` times these requests at a tenth of its size and at the whole. We had no quiet machine for long enough, and so wrote folders straight into etcd: 150 recordings were real, and the others were
copies of one folder under new names and IDs. There were 1,500 queries both times, and one node. This is one run on a machine with a load of 50, with medians of 60 requests, or of 10 for the last row.

| | 1,500 recordings | 15,000 | what etcd sent, KB |
|---|--:|--:|--:|
| a query by name | 29 ms | 25 ms | 0.7; 0.8 |
| a page of 100 recordings | 18 | 11 | 0.9; 0.8 |
| a page of 200 queries | 42 | 29 | 308; 306 |
| the running queries | 6.6 | 5.0 | 0.2; 3.1 |
| a search's first page | 20 | 24 | 2.5; 2.5 |
| a later page | 23 | 25 | 2.5; 2.5 |
| 100 pages at once | 149 | 108 | 169; 164 |

The bytes include whatever else the cluster did meanwhile. A page of a search still goes through the index to count the runs that are left, which is its 3 or 4 ms. The token was an administrator's, for whom a page of queries needs no check of readers.
