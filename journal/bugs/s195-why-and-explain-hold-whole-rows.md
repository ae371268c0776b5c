# S195. `why` and `explain` can pass `--memory`

**Open.** It is what remains of [S181](s181-a-huge-event-or-row-passes-memory.md). No fix has been tried.

**How it shows.** A guest sends the sum of every other byte of an input. Under `--memory 128MiB`, `explain --input 0 --output 0` took 166 MiB with its executors for an input of 4 MiB, and 230 for one of 6.
For `why` it is known only by reading: one decision must read millions of inputs that are not neighbours.

**Cause.** Both gather each row of their own queries whole, and parse it whole. `explain` wants only the first run of the first row, but keeps that row while it parses all the others.
It asks no such query if both bytes are named. `sources` scans its rows run by run, which could serve here too.

**Test.** `app/cli/tests/one_machine/resources.rs` `memory_bounds_an_explanation_whose_rows_have_millions_of_runs` is expected to fail. The command's own process passes the limit, so the kernel's peak shows it whatever the samples miss.
