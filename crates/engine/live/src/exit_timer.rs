//! How long a guest and its peers may go on after the recorder was told to stop.
//!
//! No limit counts the time for which the recorder holds the guest up to save its run.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// For a guest that computes, only its work counts, so that a busy machine cuts no orderly exit short.
const GRACE: Duration = Duration::from_secs(4);
/// From the signal on, however little of that time the guest has had.
const MOST_TIME: Duration = Duration::from_secs(10);

/// For use on the guest's thread.
#[derive(Debug)]
pub(crate) struct ExitTimer {
    signalled_at: Instant,
    grace_start: Moment,
    chore_start: Option<Moment>,
}

#[derive(Clone, Copy, Debug)]
struct Moment {
    time: Instant,
    /// The thread's CPU time.
    work: Duration,
}

impl ExitTimer {
    pub(crate) fn start() -> ExitTimer {
        let now = Moment::now();
        ExitTimer { signalled_at: now.time, grace_start: now, chore_start: None }
    }

    /// The guest has only now heard of the stop.
    pub(crate) fn renew_grace(&mut self) {
        self.grace_start = Moment::now();
    }

    pub(crate) fn set_paused(&mut self, is_paused: bool) {
        let now = Moment::now();
        if let Some(Moment { time, work }) = self.chore_start {
            self.signalled_at += now.time - time;
            self.grace_start.time += now.time - time;
            self.grace_start.work += now.work.saturating_sub(work);
        }
        self.chore_start = is_paused.then_some(now);
    }

    pub(crate) fn has_run_out(&self) -> bool {
        let now = Moment::now();
        now.work >= self.grace_start.work + GRACE || now.time >= self.signalled_at + MOST_TIME
    }

    /// Whether the guest may no longer wait, for traffic or for a peer to take its bytes.
    pub(crate) fn has_run_out_for_waits(&self) -> bool {
        self.grace_start.time.elapsed() >= GRACE
    }
}

impl Moment {
    fn now() -> Moment {
        let work = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Moment { time: Instant::now(), work }
    }
}
