# L60. A continuous recorder saved nothing while its pipe was silent

**Seen.** With `--traffic - --continuous`, all since the last checkpoint stayed in memory for as long as no further message came, and was lost if the recorder was killed.

**Cause.** Only the messages' own times brought a checkpoint, and the guest's thread waited in a plain read.

**Fix.** `PipedTraffic` reads on a thread, so the recorder can stop waiting once the guest's waits since the last checkpoint add up to a span, also within a message. It then takes a checkpoint, as it does for live traffic.

That left the end of the run. After a guest had exited or crashed, the recorder first read the rest of the traffic to check it, so a pipe that stayed open kept
the crash from being saved. The last manifest now comes first. A flaw in the rest of the traffic is still an error, but leaves the whole run.

**Tests.** `a_piped_run_is_saved_while_its_pipe_is_silent`, `a_piped_run_that_crashes_is_saved_while_its_pipe_stays_open` and `a_pipe_changes_the_id_only_if_its_waits_add_up_to_a_span`.

**Cost.** The checkpoints of a run that is kept waiting so long, and so its ID, depend on timing. No save can avoid that, since it ends the chunks being filled. Its events do not. Up to 16 MiB of a message is read ahead. A cadence in instructions is still kept exactly.

**Other ways.** Counting all of the host's time made the ID depend on the machine's speed even if the pipe was never empty. Counting only a single silence would never save a trickle.
