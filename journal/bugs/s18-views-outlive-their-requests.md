# S18. A view goes on after its request has ended

**How it showed.** A forged index had 200,000 blocks, each padded to 8 MiB. Two requests for its timeline kept the node's own process at work, and kept two of its four turns for views,
after their client had left and their token was revoked. By reading, a view of decisions likewise kept its executor, for as long as the replay of its span took.

**Cause.** A view runs on a plain thread, which nothing told that its request was gone. Its limits count events and bytes, and a forged recording chooses what each of those costs.

**Fix.** `cluster/node/src/interest.rs`. A view's recording fetches no further chunk once the request is dropped (`Recording::until`), and its waits for rows and for executors end then too.

**Tests.** `a_reader_that_is_stopped_reads_no_further_and_leaves_others_alone` in the recording's tests, and `a_thread_stops_waiting_when_its_request_is_dropped`.
They test new calls, and so cannot run on the old code. The case above was run by hand, before and after.

**Cost.** None measured. A user who stays connected can still keep two views at work for the 30 minutes that a request may last.
