# Python and Rust in the kit

**The problem.** Both could be built for the machine, but only by a user who worked out the flags, and patched CPython so that its integers kept their sources.

`build-python` builds Debian's CPython, zlib, SQLite and OpenSSL unmodified, since [declared look-ups](declared-look-ups.md) replace the patch. `cargo` derives a target from Rust's nearest, and builds `std` for it.
The example with `no_std` is gone. The fourth tutorial is their test. Its build took six minutes on a busy machine, so `make test-runtimes` runs it, and `make test` does not. Run as such on a busy machine, it passed in eight minutes.

**Which inputs are the program's own** goes by the endings `.py` and `.pyc`. An option for such folders would need a new notice, and would be forgotten. They are counted and not dropped, since a wrong constant in a script can be the cause.

## How fast they serve

`examples/freight/benchmark 3` ran three times, on six cores of a busy machine. The recorder was a debug build, whose engine is optimised but has assertions. No quiet machine was free, so these are leads.

| requests a second | native | recorded | share | target |
|---|---|---|---|---|
| Flask, with a query of SQLite and a call over HTTP | 789, 649, 754 | 256, 333, 263 | 33%, 51%, 35% | 40% |
| axum | 72,398, 78,880, 72,338 | 18,203, 16,748, 17,199 | 25%, 21%, 24% | 50% |

An earlier trial of another Flask service had 7%, when most of CPython was [interpreted](native-code.md#programs-of-any-size). Redis with pipelines was not measured again, since nothing was done for it.

**What stands in the way of axum.** A request takes 33,000 instructions and five readings of the clock. The recorder's one thread spent 52% in the guest's code, 33% in Linux, and 15% in the bridge and the recording.
The native rival has two threads, so half of its rate means matching a native thread. The guest's profile is flat: `memcpy` has 11%, and floating point in software about 12%, much of it for a `pow` that we take to be tokio's statistics. Without both, and with a free bridge, the share would be about a third.

### Again, with a release build

These ran on six cores of a machine with a load of 100 to 200, ahead of its other work, so they too are leads. The second program compiles [only the blocks that run](compiling-what-runs.md).

| share of the native rate | `dbde7812`, 6 s | `621fbb3b`, 6 s | `621fbb3b`, three runs of 2 s |
|---|---|---|---|
| Flask | 42% | 45% | 36%, 22%, 17% |
| axum | 29% | 24% | 25%, 20%, 32% |

We did not find out why Flask's short runs are worse. They may be mostly its warming up.
Redis with pipelines of 16 served 43%, 40% and 41%. But the native one reached only half of [its rate on an idle machine](recorded-redis.md), so the 28% from there stands.

The guests' profiles are from 1,000 random instructions each, which [gdb](gdb.md) visited. The host's are from `perf`, of the whole recorder.

| | axum | Redis with pipelines |
|---|---|---|
| instructions a request | 33,600 | 7,200 |
| the guest's code; Linux; the recorder | 51%; 35%; 14% | 50%; 28%; 22% |
| what the kit supplies of that code | `memcpy` 13%, floating point 17%, 64-bit division 6%, the heap 2% | `memmove` and `memcpy` 9%, other strings 7%, 64-bit division 3%, the heap 3% |
| the largest function of the program | 4% | SipHash, 16% |

**Neither gap is within the kit's reach, so nothing was changed.** If all that the kit supplies cost nothing, axum would be a quarter faster, and serve about 31%. Redis would be an eighth faster.
Linux's share alone is about two thirds of what a request may take at half of the native rate, since one thread makes the calls that two make natively.
Reaching 50% needs the sockets on a second thread, and a quarter off all the rest.

## What a question costs

A first question about the tutorial's Python run takes 13 to 26 s, and a profile of a shorter run showed nearly all of its CPU in compiling 1.6 million instructions. Each step of a flow between folders pays that again.
A Rust run of 714,000 instructions is now interpreted instead: `sources` went from 3.7 s to 0.5 s, in one run each.

## Left undone

- The recorder's TLS has no ALPN and no certificates of clients.
- Of the notices about live runs, only those of a flow's other recordings were joined into one line.
