# Q19. `a_cache_spares_the_next_process_its_replay` failed once

**Seen.** Once, at `b2ef316`, `contrail bench` ended with an error whose text was not kept.

**Cause.** Not proved. One cause is known to give just that: a disk in its last 5%, where no file is begun. With the cache on a file system that was 96.5% full, the test's first two commands ended with
"its files cannot be written", also with the program of `0bf8981`. That is the promised behaviour, and nothing says how full the disk was that day. The stall rule was off on one machine at that commit too.

**Attempts.** The test's three commands were run 579 times with the program of `0bf8981`, on a machine with three times as much work as cores, and 200 times with a later one. None failed.
Later they were run 33 times while the command, its executors or both were stopped at random for up to 4 s, and 14 times with 48 to 512 MiB of memory, since the default depends on what is free. None failed.
Reading the command, the cache's files and the checks on an executor's messages showed no race. A fix that came minutes after `b2ef316`, for a checked summary that was taken for a lie, needs two nodes and so is not the cause.
The program of `b2ef316` itself has not been run again.

**Test.** There is none that shows it, since it cannot be made to happen on a disk with room. The test itself prints the error, which must be kept if it fails again.
