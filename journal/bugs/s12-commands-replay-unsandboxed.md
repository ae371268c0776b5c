# S12. The command line replayed with no sandbox

**Seen.** `info`, `replay`, `why`, `sinks --compared`, `sources --fault` and `--variable` ran a guest's native code in the process that holds the user's token. No flaw in that code is known.

**Cause.** They called the views and `Recording::verify` directly.

**Fix.** `cli/src/sandbox.rs` runs the node's inspections, and the parts of a verification, on an engine of this machine. `info` still shows a crash unasked, since that is what it is for, but from an executor. `--sequential` must stay apart from the engine that it checks, so it stays in the process and only interprets. `bench` times the plain replay in its own process on purpose.

**Test.** `the_replays_of_commands_run_in_executors`.

**Cost.** Starting executors. `why` keeps 16 bytes on the disk for each decision of its range. `--sequential` interprets from the checkpoint before its first source.
