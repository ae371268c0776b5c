# X12's fix made a linked flow replay

**Found by** the author of [that fix](x12-flow-whose-origin-has-expired.md), who read the promises again.

**How it showed.** `sources --across` through a run whose start had expired replayed up to 2^35 instructions for each step, though the run was linked. P262 promises none.

**Cause.** Only scouts could tell whether a sink draws on the memory at the kept start. A graph that began there took that memory for clean.

**Fix.** The graph answers (`graph/src/read/expired.rs`): a sink is in doubt if its ancestors have a key from before the kept start. A link or a stream that begins after some inputs gives every location the run's first input byte,
which is no query's source. Those names are made for 512 KiB at a time, when that is first touched. Such a link also retires a location's name at every live write, since a dead location may now have one.
A flow with no graph, or with `--cold`, still scouts.

| not chosen | why |
|---|---|
| Asking only graphs that began at instruction 0 | Every download, and every stream that has once begun again, would still replay |
| Naming all 2 GiB at the start | Half a million pieces for each shard, packed again for each task |

A graph that saw the whole run can clear a counter that scouts cannot. So a flow that is computed again might differ from the stored one in its gaps. The repair therefore tries each choice of gaps, for up to ten services, until the SHA-256 fits.

**Cost.** The graphs' format is 12, so each is linked again. In a graph that begins at a checkpoint, pointers and counters are no longer clean, so it is larger and slower to make. That was not measured.

**Tests.** `a_graph_tells_with_no_replay_whether_an_output_has_expired_sources` asks a recording whose checkpoints are gone, and compares with the oracle and with scouts. `a_flow_that_is_computed_again_finds_the_gaps_that_were_stored`.
