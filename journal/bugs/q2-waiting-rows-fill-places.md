# Q2. Waiting rows filled their job's places on a worker

**How it showed.** After a worker was killed, a large answer stood still for ever. So did `simulate storm --seed 77002476`.

**Cause.** A job may have two tasks for each core of a worker, and rows that waited for their reader counted. So the lost epoch was replayed, but never pruned.

**Fix.** Rows count only against other rows (`Dataflow::choose_worker`). The next rows were always exempt.

**Tests.** `losses.rs` `rows_that_wait_for_their_reader_leave_places_for_the_passes_of_a_lost_epoch` and `storms_that_once_stood_still_end`.

**Cost.** A job can have four tasks for each core at a worker.
