# Explaining a flow

The question is one real path from an input byte to an output byte, in a run of up to 3e12 instructions. Summaries know which
locations lead to which, but not by what instructions. An instruction trace of even one epoch is tens of gigabytes.

All figures are from a 32-core machine shared with other work, at a load of 30 to 150, so trust the CPU times before the waits.

## Finding the epochs

Options, of which only the last was built:

- **Trace forward from the source, all the way.** It needs no summaries. But the tracer does about 200 million instructions a
  second and cannot be divided, which is four hours at 3e12.
- **Report, at each cut, every location that the source reaches and the sink uses,** and choose among them afterwards. That is a
  pure function of the query, like other findings. But it can be the whole heap at each of thousands of cuts, and a choice at
  one cut limits the next, so the replays would have to run in turn.
- **Choose during the pass.** Prune backward from the sink, then go forward and keep one location at each cut, the same one if
  possible. Pruning is exact, so whichever is kept leads on to the sink. This is a *trail*: `passes/src/trail.rs`. It is
  planned, admitted and recovered as a narrow query is, and shares its summaries.

The price is that a trail depends on the cuts. If a worker is replaced, its epochs may be cut otherwise and the legs may not
meet. So every summary reports both ends of its leg, the reader checks that they meet, and asks again if not.

A summary counts a location as unwritten if it ends derived from itself alone. A saved and restored register therefore seems to
rest, and such an epoch is not replayed. We first thought that the path lost only such round trips. But `byte += 7` and
`word ^= mask` look just the same, so the one instruction that had spoilt a value was told as "it rests". Random guests never showed it.

Summaries could say which pages were stored to, but that would replay every epoch that touches a neighbour, and marking each store
would cost every query. Instead the location's content is read at both ends of each rest, by plain replay, and a rest whose ends differ
is halved until the legs are found (`rests.rs`). That costs two restores for each rest. What is still left out is a trip that
brings back the very same byte.

## Finding the instructions

The legs are independent, so they are replayed side by side. Each starts from one tagged byte, logs every move of what is derived
from it, and reads the path back from the end. Where two operands are tagged, the shorter path wins.

The log must be bounded, and one byte can spread everywhere. Collecting the log was considered, and fails when the path itself is
long. Halving the leg again and again costs a replay for each halving. Instead, when the log is full, the tracer keeps only
*marks*: at each, it notes where every tagged value was at the mark before. That gives many waypoints in one replay, and a second
replay traces between them, from one byte each time. If the marks outgrow their budget, those far from the middle are dropped.
The shadow takes four bytes for each byte of a page that holds a tag, and passing that budget is an error.

| run | moves on the path | steps | replayed | warm wait | CPU |
|---|---|---|---|---|---|
| routing 1e10, the slow route | 45 | 30 | 2.3e8 | 1.9 s | 3.9 s |
| the same, with no flow | 0 | 0 | 0 | 0.7 s | 1.6 s |
| routing 4e9 as one epoch, with one checkpoint | 45 | 30 | 3.0e8 | 3.2 s | 6.1 s |
| routing 1e9 under `index`, from the hash seed | 23,721 | 59 | 3.4e8 | 5.2 s | 7.3 s |
| chains 4e9, a token that never rests | 294,542 | 7 | 4.0e9 | 2.8 s on 10 cores | 19 s |
| chains 1e9, a hash chain | 506,000 | 24 | not noted | 1.4 s on 8 cores | 5.0 s |
| the same with `--memory 300MiB` | 508,000 | 19 | not noted | 8.5 s | 8.4 s |

These are whole runs of the command, which loads its summaries from a cache folder. Cold, the slow route at 1e11 took 470
core-seconds and replayed 1.4e7 instructions. Nothing larger has been explained.

**A warm explanation costs as much as its summaries are long,** about 5 s for each 1e9 instructions, even if the value rests through
nearly all of them. The figures above have short summaries, because memory was short. On four nodes of two cores the slow route at
1e10 replayed 2.2e9 instructions and took 7 s warm, where its query took 0.05 s and its trail 0.4 s. A summary of 4e9 would take 20 s.
I first blamed the threads' low priority; the nodes' CPU times showed otherwise.

The remedy is designed and not built: a watchpoint, which keeps one page's stores off the native fast path. A plain replay then finds
the last store to a leg's end, and the tracer stops there. At the other end it can start shortly before the sink if the leg's start was
not overwritten, and fall back to the whole leg if that finds no path.

Legs have since become [tasks of the scheduler](inspections.md). At first only the node that was asked traced legs. A value that moves in every epoch would then take half an hour at 3e12 on eight
cores, by extrapolation. Now other nodes take legs while they have room. The token above took 8.9 s on two cores, and 2.7 s on four
nodes of two.

## Folding

Folding whenever an address recurs would hide the story: `memcpy` takes a value in at 06:10 and out at noon. So a site is an
instruction with its caller, and a loop is a site that recurs four times closely or eight times loosely. Harsher rules apply only
while there are more than 200 steps. Folding works on folded steps too, so it runs as the path grows, and again when legs are joined.

## Names

`addr2line` recurses over inlined functions and indexes whole units, so a hostile file could exhaust the stack or the memory, and it
does not name variables. One flat walk with `gimli` gives functions, lines and variables for the few hundred addresses on a path.
A deadline between calls was not enough: one search of the frames can read a terabyte, and a line table's header costs over a hundred
bytes of memory for each of its own. So `gimli` reads through a meter, which gives it 512 KiB between two looks at the clock.
Following a base register's type, to say `arc->seconds` and not `0xd654c`, did more for reading a path than anything else.
Variables whose location is a computed expression get no name.

**A trail can name the wrong lane.** Native code gives a register the union of its lanes in all four, when nothing later tells
them apart. No answer changes, but a trail that crossed a cut in such a register could name a lane that never held the value, and a
property test ended in "summary and replay disagree". A leg now ends in whichever lane has the value, and the legs after it start
again from there. That wastes what they had traced, at the few cuts where the value is only in a register.

## Inlined callers, and a script's lines

A Rust panic's 32 frames held none of the user's code, which was all inlined, and a Python price was explained by 39 steps in the interpreter's C. The walk of the debug information already met each inlined call, and now keeps its line.

| how to find a script's line | why not |
|---|---|
| Read CPython's frames from outside, by its debug information | Contrail would have to know one version's structures and its table of lines, and again for each other interpreter. |
| Have the interpreter store its line as it runs | It slows every recorded service, for the sake of a rare question. |
| **Call a function of the guest in the replay, and undo its stores** | Chosen. CPython's takes 30 lines, and uses the interpreter's own decoder. A fault or a call in it only leaves the line unknown. |

It costs one more plain replay of the stretches that hold steps, and only for a program that has the function.
