# A checkpoint used up the service's time to stop

**Found by** the tester of the recorder.

**How it showed.** A service with 1,800 MiB dialled its backend two seconds after SIGTERM, and got `ENETUNREACH`. A checkpoint had fallen within the stop.

**Cause.** The limits of a stop went by the CPU time of the guest's thread and by the wall clock, and that thread also takes checkpoints.

**Fix.** No checkpoint is taken during a stop, unless the format's largest gap demands one. The saves of each second go on, and every limit stands still during them, and during the start of a new recording.
Leaving checkpoints out of the limits would not have been enough: a busy guest with much memory would then take far more than ten seconds to stop.
The first version put a timed checkpoint off without letting the guest move, and so never ended if the span was tiny. Its test found that.

**Cost.** The last epoch of a run can be longer by the few seconds of its stop.

**Tests.** `no_checkpoint_is_taken_during_a_stop` and `the_recorders_own_work_does_not_use_up_the_guests_time_to_exit`.
