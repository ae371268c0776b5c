# U2. A kept incident is called `linked` by a graph that has lost its span

**Mended.** It broke P36, P37, P38 and P40. The tester of queries found it.

**How it showed.** A copy of a live run ended at instruction 16e6, and the run's graph began at 112e6. `link` said that the copy was linked, every query replayed, and nothing started a link.

**Cause.** The status compared only the graph's end with the length's. A query took such a graph for "unknown", after which no link follows. And a node remembered a length's run for as long as anybody asked about it.

**Fix.** One function, `coverage`, says how much of a length its stream has or can get. The status, the link behind a query and a query's wait all go by it.
A query that the stream cannot serve goes by the length's own graph. The run is read from the claim, as [U3](u3-copy-waits-for-a-deleted-follower.md) tells.

**Cost.** A length that begins before its run's graph now gets a link of its own, where it used to get none.

**Tests.** `a_length_that_begins_before_its_runs_graph_is_not_called_linked_and_can_be_linked`, `a_link_follows_a_query_on_a_length_that_begins_before_its_runs_graph`, `a_stream_covers_only_what_it_has_or_can_reach_from_its_tip`.
