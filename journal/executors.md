# Executors: the sandbox and the limit on memory

**Problem.** Guests and passes ran in the process that holds the keys and the leases. Thirteen mechanisms watched that process's
memory, and still one query could fail another, or starve the heartbeats. So tasks now run in child processes. Those need a sandbox,
and a hard limit on memory that works with no privileges and no cgroups, and that can change between tasks.

## The limit

| option | what was found | so |
|---|---|---|
| `RLIMIT_DATA` or `RLIMIT_AS` | One replay of the routing server had 6,139 MB of data mapped while 88 to 151 MB were resident. A guest and its shadow map their whole address space, and logs reserve room that they may never fill. | Any limit that admits a replay stops nothing. |
| a counting allocator | Not built. It cannot see the guest's memory or its shadow, which are mappings. It counts reserved room as used, and code that has escaped the guest need not use it. | no |
| a watchdog in the child | Not built. It would stop with a paused front too, but the sandboxed code could stop it. | no |
| **a watchdog in the front** | below | chosen |

Each executor has a supervising thread in the front. It reads the child's private resident memory from `/proc/PID/statm`, which takes
none of the child's locks, and then sleeps for as long as the child would need to reach the limit at 24 GB/s: between 0.2 and 50 ms.

A child that touched memory as fast as it could, under a limit of 256 MiB, had touched this many MiB too much when it was killed. There
were 20 runs of each, at a load of 30 on 32 cores. The test `an_executor_that_floods_its_memory_is_stopped_near_the_limit` prints these.

| | median | worst |
|---|---|---|
| one thread, small pages | 0 | 0 |
| eight threads, small pages | 0 | 2 |
| one thread, huge pages | 7 | 50 |
| eight threads, huge pages | 42 | 522 |

The last is faster than the sleep allows for. Only a replay asks for huge pages, and it has one thread, so we did not shorten every
sleep for it. In the third row the supervisor probably woke late. Only cgroups would make the limit exact.

## The sandbox

A seccomp allow-list, compiled by `seccompiler`. Namespaces and Landlock were not tried: containers often forbid the first, and the
second does not cover processes or all sockets, while an executor needs no path at all.

- Every other call fails with `ENOSYS`. A filter cannot see the flags of `clone3`, and only that error makes glibc fall back on `clone`.
- `statx` must be allowed for `File::metadata`, and a filter cannot see whether its path is empty. So an executor can learn whether
  a path exists, and its size and owner, but not its contents.
- Tokio needs a socket pair. Only streams are allowed, because a datagram socket could send to any path.

## Starting and ending

The channel is the child's standard input, and the child does all its own setting up. So there is no `pre_exec`, and Rust uses
`posix_spawn`, whose cost does not depend on the front's size. The kernel sends the parent-death signal when the *thread* that spawned a
child ends, so the supervisor spawns its child, and outlives it.

## A wrong guess

That asking for the page size needs no system call. `rustix` reads the auxiliary vector at its first use, and panicked in the sandbox.
The test that works inside a real executor found it.
