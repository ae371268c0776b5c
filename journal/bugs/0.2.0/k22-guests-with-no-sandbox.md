# K22. Some commands ran a guest with no sandbox (partly open)

**Found by** reading.

**How it showed.** `record`, `generate`, `bench` and `--sequential` ran where seccomp does not work. The last two take a recording, which may be a stranger's. No guest is known to escape.

**Cause.** They ran the machine in the command's own process.

**Fix.** The sequential pass and `bench`'s plain replay are inspections, and so run in an executor. The engine only carries the pass's canonical text, so the pass still shares no rule or set with it.

**Cost.** They need seccomp, start an executor, and spell and parse each row once more. The pass has 16 MiB less of `--memory`.

**Open, and not tried.** `record` and `generate`, which run a program that the user has chosen. A recorder reaches files and the network on its guest's behalf, so it needs a protocol for all that it asks of the host.

**Tests.** Those in `no_seccomp.rs`. `the_sequential_pass_runs_no_guest_unconfined` has become a case of the first two. `a_recorder_runs_no_guest_unconfined` is expected to fail.
