# Stepping through a run with gdb

**The problem.** An answer names an input and a path, and an engineer then wants to look around: at the other variables, and at who wrote one. gdb has the interface, and `gdbstub` the protocol.
What is ours is to move through a run whose replay goes only forward.

**Going back.** gdb steps back over one line by tens or hundreds of single steps.

| option | why not |
|---|---|
| Replay from the checkpoint for each step | That is up to a billion instructions a step. |
| Keep a copy of the machine from just before, and copy it for each step | A copy costs by the guest's memory, which can be hundreds of megabytes. |
| Undo stores in the replay's own memory | A replay also has its place in the events, and the hashes of its pages. All would need an undo. |
| **Leave the replay where it is, and keep a window of 131,072 undone instructions beside it** | Chosen. A new window is made from one copy of the machine, which stays 67 million instructions behind. |

**Breakpoints at native speed.** Native code has none, and a test for them would slow every replay. But it stops before an `ebreak`, and leaves that instruction to the interpreter.
So a search runs the native code of a *copy* of the program with an `ebreak` at each breakpoint, over the real program's machine. The compiler needed no change, and the checkpoints' hashes still check the replay.
gdb changes its breakpoints for nearly every `next`, so a search first interprets for about as long as that code would take to prepare.

**Watchpoints** use the code with which scouts watch bytes, and the write maps skip to the span that has the nearest write.
A wrong guess: we took that code to stop at every read. It skips a load into `x0`, which carries no taint. The property test passed once, and then found a missed `rwatch`. Such loads now get an `ebreak` too.

On RISC-V, gdb expects a watchpoint to stop *before* its instruction, and steps over that itself. So the timeline works out each access beforehand, and for a `recv` asks the recording how many bytes will come.

**Where it runs.** A node could serve the protocol, but it would hold a replay for as long as somebody thinks, and the protocol has no token. So the command reads chunks as `download` does, and runs the guest in an executor of its own.

**A slow start broke the first real trial.** gdb repeats its greeting after two seconds of silence, then gets two answers, and is out of step for good. So the command writes spaces until the first place is reached.

## How long it takes

The targets were 3 s to reach any point of a run of 1e11 instructions, and 3 s for `reverse-continue` to a watchpoint. These are two runs of Debian's gdb on the routing server, with a checkpoint every 1e9 instructions.
The stub was a release build of this crate alone, with no executor around it, on six cores of a machine with a load of over 100. The recording was in a folder, in format 4.

| | seconds |
|---|---|
| start, and reach a point just before a checkpoint | 2.8, 2.2 |
| `monitor goto`, to four other points | 0.7 to 1.8; 0.8 to 2.8 |
| the first `reverse-stepi`; a `reverse-next` after it | 0.5, 0.4; 0.01 |
| back to a write 1e11 instructions earlier | 0.2, 0.2 |
| the same, for a variable whose 64 bytes are otherwise written all the time | 2.8, 2.5 |
| back by 2e7 instructions | 1.4, 1.1 |
| back by 5e7 from the run's end, across a checkpoint | **5.2, 4.8** |

**What stands in the way of the last.** The newest part of a run has no write map, so it is searched in growing spans. The last of them needs the checkpoint before, and nearly a billion instructions from there, which is the floor of about 2 s.
A profile gave 40% to native code, 20% to Linux's clearing of fresh pages for the copies of the machine, and most of the rest to restores. Reusing the copies' memory could save at most that fifth, and was not tried.
A map says when a *line* of 64 bytes was written, and not when each byte was, which is why a busy neighbour costs a whole map's replay.

gdb goes over an inlined call by single steps. A `next` over the server's search for a route had not ended after three minutes, and we take that for the cause. `advance` uses a breakpoint instead.
