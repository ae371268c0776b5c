# K46. More memory turns an answer into a refusal

**Mended.** It broke P24 and P72. [A test of the memory limit showed it](../s323-paused-front-enforces-no-limit.md).

**How it showed.** All-to-all on four echoed events of 4 MiB was answered with `--memory 350MiB`, and refused with 400, 500, 600, 800 and 1,200.

**Cause.** A replay makes an epoch as long as its memory allows. The pass over it needs several times as much for each event, and failed the query once it had outgrown the pool.

**Fix.** `planner/dataflow/dividing.rs`. Such an epoch is evicted, and replayed as if with a quarter of the memory, up to five times over. A task of that job then takes one epoch at a time.

**An attempt that failed.** Cutting the epoch into eight even parts, again and again, still failed. Most likely a cut fell between an input and its echo, so that four million sets had to be carried.

**Cost.** A query that fits nowhere replays and fails at one place five more times before it says so. Orders have a new field. Links are not divided, nor are the epochs of a question about the state or branches made shorter.

**Test.** `more_memory_turns_no_answer_into_a_refusal`. The same commands were refused by the build before the fix.
`passes_over_huge_events_give_up_before_they_pass_the_memory` demanded the refusal under 400 MiB, which was this bug. It now demands it there of events of 6 MiB, and still bounds the peak of the old case.

With this and the other changes of its commit, the 300 seeds of `every_promise_holds_in_a_storm_while_queries_scout` broke no promise, but had 10 races won by summaries, where it wants over 10.
It now runs those seeds and 200 more, and wants as many races and answers by scouts for each seed, which a second reader asked for. It has 21 races, and wants over 17.
