# U6. A node whose executors fail keeps its live runs

**Mended.** It broke P21 and P100. The tester of queries found it.

**How it showed.** With frozen executors, a graph stood still for 65 s. With killed ones, the sick node took a run back every 3.5 s.

**Cause.** A follower's job never leaves its node, and neither adopting nor following asked how that node was.

**Fix.** A node that is sick, lacks the store or is far slower than its peers adopts nothing, and releases its keys. It works on until another node has come, since all may be as badly off.
Its failures are not written to the record, where four would pause the run. A follower that is behind has its node compared with the others.

**Test.** `a_node_whose_executors_fail_gives_its_run_up_and_takes_no_other`.
