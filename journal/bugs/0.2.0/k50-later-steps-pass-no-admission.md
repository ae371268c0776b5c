# K50. A flow's later steps pass no admission, and count in nobody's share

**Mended.** It broke P6 and P67. It was found by reading, and was listed as a limit.

**How it showed.** A flow was judged by its first step, which may be a lookup. It then ran four cold steps at a time that nobody had voted on, so a user's 16 flows could run 64.

**Cause.** `ab426bc6` submitted every later step as granted, since a refused step had slept and asked again for minutes.

**Fix.** `queries/flow_steps.rs`. Each step asks the workers, and takes a place in its user's share as a read on demand does. One that finds no room runs all the same, but only one of a flow at a time, and it is charged too.
While two of a node's flows run a step that the workers have refused, that node refuses new flows. The flows of the one other user who has most do not count.

**Cost.** Flows can be `busy`. A step that is no lookup costs a lease and three requests to etcd. A flow's steps ask one after another, and under overload they run one after another.
Flows that come at the very same moment are still judged by their first steps. The inspection for expired sources still asks nobody.

**Tests.** `a_flow_runs_and_is_charged_for_one_step_more_than_there_is_room_for`, whose first case also guards `ab426bc6`, and `steps_that_the_workers_refuse_keep_new_flows_out_but_one_users_only_that_users`.
Both test the new module with stand-ins for the workers and etcd, so they could not be run on the old code.
