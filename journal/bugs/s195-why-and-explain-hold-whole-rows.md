# S195. `why` and `explain` could pass `--memory`

**How it showed.** A guest sends the sum of every other byte of an input. Under `--memory 128MiB`, `explain --input 0 --output 0` took 166 MiB with its executors for an input of 4 MiB, and 230 for one of 6.
For `why` it was found by reading: one decision must read millions of inputs that are not neighbours. It is what remained of [S181](s181-a-huge-event-or-row-passes-memory.md).

**Cause.** Both gathered each row of their own queries whole, and parsed it whole.

**Fix.** Both scan their answers run by run, as `sources` does. `explain` keeps the first run. `why` keeps a row's count and its latest runs, which are all that its order needs, and checks its memory after each run.

**Tests.** `app/cli/tests/one_machine/resources.rs` `memory_bounds_an_explanation_whose_rows_have_millions_of_runs`, which failed before.
`app/views/src/decisions.rs` `a_row_that_comes_run_by_run_has_its_latest_inputs_as_suspects_and_is_not_kept`.

**Cost.** None. `why` still counts the distinct inputs in memory, so it refuses a question whose runs do not fit, and names `--memory`.
