# O126. After one expensive linked query, a burst of cheap ones was refused

This came with the fixes of [O2](o2-admission-counts-jobs.md).

**How it showed.** In the simulation, an idle cluster refused most of 50 cheap linked queries that followed one expensive one of their shape.

**Cause.** Each then counted as half an expensive one, even while it only awaited its verdict. And one that had waited for a tick was refused for an expense that was known before it came.

**Fix.** A waiting read that is likely to be cheap takes nothing of its window. It is refused only once one like it has proved expensive while it waited.

**Test.** `welcome.rs` `a_burst_of_cheap_linked_queries_is_accepted_straight_after_one_expensive_one`.

**Cost.** If such a burst is expensive after all, its refusals come only when its first have shown that.

**What is left.** Two expensive ones in a row still make the next likely to be so, until a cheap one has ended or none has run for five seconds.
