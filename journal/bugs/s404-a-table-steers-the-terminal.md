# S404. A recording could steer the terminal through a CSV table

**How it showed.** A tester of the clients found it, on the running program. A guest's client sent the sequences that set the clipboard and clear the screen, and `--format csv --with-events` wrote them to a terminal as they were.

**Cause.** The fix of [S180](s180-labels-steer-a-terminal.md) left tables out, since they are data.

**Fix.** A CSV table for a terminal passes the same function as all other text. A file or a pipe gets the exact text.

**Test.** `a_table_is_exact_in_a_pipe_and_steers_no_terminal`.

**Cost.** A table that is copied from a terminal is not exact in those characters.
