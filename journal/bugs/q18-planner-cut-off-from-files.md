# Q18. A planner that could exchange no file gave up all other workers

**How it showed.** `simulate cramped-storm --seed 31001303` missed its deadline.

**Cause.** The planner's own worker was never left out, so all others were, and it went on alone.

**Fix.** It is judged like any other ([Q7](q7-failed-transfer-costs-both-ends.md)), and the planner goes on planning for the rest. It is spared only once a client on its node has failed to fetch text, which must then be made there.

**Tests.** `losses.rs` `a_node_that_can_exchange_no_file_is_the_one_that_is_left_out_even_if_it_plans` and `storms_that_once_stood_still_end`.

**Cost.** The seed is still slow: its summaries fit seven nodes badly, and it ends at about 810 s of its 900. A query whose coordinator can fetch no file still ends on that node alone.
