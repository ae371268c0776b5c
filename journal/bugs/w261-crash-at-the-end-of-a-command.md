# W261. A command could crash after it had done its work

**How it showed.** On a very busy machine, a command in the test `stores::ceph` ended with a segmentation fault, and so did a `contrail download` elsewhere. The kernel's log put both on the main thread, in `pthread_detach`.

**Cause.** Every command ended with tokio's `shutdown_background`, which tells the runtime's threads to end and then detaches them. glibc marks a thread as detached, and then reads its descriptor once more.
If the thread ends in between, and so do enough others to overflow the cache of stacks, that memory is gone. It takes about twenty threads, and so as many cores.

**Fix.** The runtime is left as it is until the process exits. The old call waited for nothing either.

**Test.** `a_command_that_has_done_its_work_detaches_no_thread`, which makes every detaching crash. With a debugger holding the main thread inside `pthread_detach`, the old program crashed in 4 runs of 10.

**What it broke at first.** The old call began to drop the runtime's tasks, and `contrail ui` relied on that. Stopped while a query ran, it now left its folder of answers behind, eight times of eight.
The server deletes that folder itself (`a_server_that_is_stopped_while_a_query_runs_leaves_no_answers`).

**Cost.** No task is dropped at the end, so a command must clean up before it returns.
