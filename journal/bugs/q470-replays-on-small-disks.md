# Q470. Small disks still failed work that fitted on another worker

**How it showed.** A tester of recent changes found it, on the running system. Three of four nodes had disks of 12 or 24 MiB. A link that the fourth does alone failed as `over_budget`
in 6 of 19 tries, and in all 5 while the fourth was slow. In the simulation cold queries failed too.

**Cause.** Q340 sent only the dataflow's tasks to the roomiest worker, and only to a sound one. Replays went to any idle core. And the verdict asked for three workers, and not for the right three.

**Fix.** A full disk gives no verdict until three workers have refused the work that have as much room as any other, or until none is left. Where there would have been a verdict, the work
goes to the roomiest worker that has not refused it, though that is slow or busy (`Workers::last_resort`). There it is not split, and not taken away because the worker is slow: it would come straight back.
The work still ends, since each worker puts the verdict off only once, and no other kind of failure does.

**Tests.** `losses.rs` `replays_that_fit_on_only_one_disk_go_there`, `replays_that_fit_only_on_a_slow_worker_go_there` and `work_whose_files_fit_only_on_a_slow_worker_goes_there`.

**Cost.** Work that fits nowhere may be tried on a few more workers. Each epoch still fails about three times before it goes to the roomy worker, so a cluster with such disks is slower than that worker alone.

**Limits.** A roomy worker is not awaited if it is absent, sick, without the store, or withheld on probation ([W503](w503-a-roomier-disk-that-is-away.md)).
