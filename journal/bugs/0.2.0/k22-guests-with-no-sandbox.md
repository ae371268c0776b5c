# K22. Some commands run a guest with no sandbox (open)

**Found by** reading.

**How it shows.** `record`, `generate`, `bench` and `--sequential` run where seccomp does not work. No guest is known to escape.

**Cause.** They run the machine in the command's own process. A recorder must reach the files and the network on its guest's behalf.

**Not tried.** Each needs a process of its own, and a protocol for all that it asks of the host.

**Test.** `the_sequential_pass_runs_no_guest_unconfined` is expected to fail.
