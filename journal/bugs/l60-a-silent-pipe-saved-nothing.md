# L60. A continuous recorder saved nothing while its pipe was silent

**Seen.** With `--traffic - --continuous`, all since the last checkpoint stayed in memory for as long as no further message came, and was lost if the recorder was killed.

**Cause.** Only the messages' own times brought a checkpoint, and the guest's thread waited in a plain read.

**Fix.** `PipedTraffic` reads on a thread, so the recorder can stop waiting once the guest's waits since the last save add up to a span, also within a message. It then saves the run, with no checkpoint ([W160](w160-a-slow-pipe-changed-the-id.md)).
With a cadence in instructions the span is 30 s. The same wait saves a guest that falls idle at a checkpoint which was not saved, as every second one is not after 32,768.

That left the end of the run. After a guest had exited or crashed, the recorder first read the rest of the traffic to check it, so a pipe that stayed open kept
the crash from being saved. The last manifest now comes first. A flaw in the rest of the traffic is still an error, but leaves the whole run.

**Tests.** `a_piped_run_is_saved_while_its_pipe_is_silent`, `a_piped_run_that_crashes_is_saved_while_its_pipe_stays_open` and `a_live_guest_that_falls_idle_is_saved_though_saves_have_thinned_out`.

**Cost.** Up to 16 MiB of a message is read ahead. W160 has the cost of the saves.

**Other ways.** Taking a checkpoint for the save made the run's ID depend on timing. Counting only a single silence would never save a trickle.
