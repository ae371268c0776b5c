# An answer about a dropped length is computed on a later one

**Problem.** An answer depended on one short-lived manifest. To keep that, each answer pinned its fresh length: an on-demand one until its query expired, and a stored one until the store was 65% full.
So a damaged answer in a store that had once been that full was lost, as a test that was expected to fail showed. A flow pinned only its own length, and not the others that it went through.

| option | result |
|---|---|
| Pin every length for as long as its query is kept | A dashboard's 20,000 queries would keep up to 40 MiB each, and push graphs and uploads out. The pins also live only in etcd. |
| Note the counts of each dropped length in the catalog | It would serve earlier queries too, but adds something lasting for each save, which needs an expiry of its own. |
| **Keep the counts in the query, and use a later length with its sinks clipped** | Chosen. Taint flows only forward, so the rows are the same. |

The later length must have the same start, since one that begins later lacks sources. The first plan assumed that there always is one. But under retention, the last length of a start can itself be fresh,
and every length after it begins later. So the catalog now never drops the last length of a start. It expires with the others of that start, as a lasting one does.

A flow needs more than clipped sinks: a later length also has connections and bytes that would pair with what was `unsaved`. So its scope has the counts of every growing run, and the pairing ignores later events.
A test compares the stored bytes for 81 pairs of lengths, in both directions. A repair still counts only if its SHA-256 is the first answer's.

A query that 0.3.0 saved has no counts. It keeps its pin, now however full the store is, until it expires.

**What it costs.** The pins also kept the views of an answer, such as its events, for longer than the 512 lengths that were asked about last. Those views now end with the length. The rows do not.

**Tests that are gone.** The two tests of the 65% rule, and the two of the kinds of pin. The cluster's test of every kind of answer on a dropped length replaces them.
