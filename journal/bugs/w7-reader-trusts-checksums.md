# W7. The graph's reader trusted its checksums

**Seen.** By reading, and then by the test: a graph that is changed and given fitting hashes made its reader panic.

**Cause.** The readers index by what they decode, and nothing checked that.

**Fix.** `core/graph/src/checks.rs` checks the manifest, each table and each block as it is decoded: that segments adjoin, runs ascend, and a key names something that exists and lies below its user.
At first a table's ranges were not held to their segment's, and a longer run of the test found that a reader then counted through trillions of keys.
`Run::fall_back` also turns to the query's own passes when a reader keeps crashing. A well-formed graph can still lie, or stand for very much work. Only the seal of [W2](w2-foreign-graph.md) stops that.

**Tests.** `no_graph_crashes_its_reader_though_its_hashes_are_good`, `a_graph_whose_reader_keeps_crashing_costs_only_time`, and the fuzz target `graph`, which has run only on blind mutations.

**Cost.** A few more passes over each block of records that is decoded; that has not been timed.
