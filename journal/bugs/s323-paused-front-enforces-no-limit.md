# S323. Executors pass their memory while the front alone is paused (open)

**How it showed.** All-to-all on four events of 4 MiB is refused at a peak of 251 MiB with `--memory 300MiB`. When the command's own process was stopped for a second at a time, it took 548. Ctrl-Z does that, since executors have process groups of their own.

**Cause.** [A thread of the front](../executors.md#the-limit) enforces an executor's limit. A task that outgrows its reservation goes on until it ends or needs the front. Tasks that fit are not affected, and nor is any answer.

**Test.** `engine/executor/tests/executors.rs` `an_executor_keeps_to_its_limit_while_the_front_alone_is_paused`, which is expected to fail.

**Ways that were weighed, and not built.**

- `RLIMIT_DATA` and `RLIMIT_AS` count what is mapped, which is 40 times what a replay touches. `RLIMIT_CPU` as a dead man's switch has steps of a second, in which a task takes gigabytes.
- In the terminal's process group, executors would stop with Ctrl-Z. But `fg` would also wake those that the front has stopped.
- An executor could watch itself, from a timer of its CPU time, and stop. That is the likeliest fix. It needs a signal handler that may interrupt generated code, and a way for the front to tell such a stop from a frozen executor.
- A control group is exact, but needs privileges. systemd's `MemoryMax` and a pod's limit are such groups.
