# Q22. Work that fitted alone failed as `over_budget` in company

**How it showed.** On a cramped cluster a query failed with "its replay needs over 504 MiB", and was done when asked again alone.

**Cause.** Found by reading, and shown in the simulation only. A task that had grown to the whole pool was taken not to fit. But its executor may have held what earlier tasks left, and it had planned for the smaller reservation that it began with.

**Fix.** The verdict needs an attempt that asked for all the memory from its start, and such a task gets a fresh executor (`Appetite::learn`, `Pool::reserve`).

**Tests.** `losses.rs` `what_an_executor_keeps_from_earlier_tasks_fails_no_work_that_fits`.

**Cost.** Work that fits nowhere runs once more before it fails.
