//! How long a guest and its peers may go on after the recorder was told to stop.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Only the guest's own work counts, so that a busy or paused machine cuts no orderly exit short.
const MOST_WORK: Duration = Duration::from_secs(2);
/// For a guest that mostly waits, for the disk.
const MOST_TIME: Duration = Duration::from_secs(10);
/// How long peers have for taking the guest's last bytes.
const PEERS_TIME: Duration = Duration::from_secs(4);

/// For use on the guest's thread.
#[derive(Debug)]
pub(crate) struct ExitTimer {
    started_at: Instant,
    work_before: Duration,
}

impl ExitTimer {
    pub(crate) fn start() -> ExitTimer {
        ExitTimer { started_at: Instant::now(), work_before: work_of_this_thread() }
    }

    pub(crate) fn has_run_out(&self) -> bool {
        self.work() >= MOST_WORK || self.started_at.elapsed() >= MOST_TIME
    }

    pub(crate) fn has_run_out_for_peers(&self) -> bool {
        self.started_at.elapsed() >= PEERS_TIME
    }

    /// Whether the traffic must end, so that the guest has time to exit by itself.
    pub(crate) fn has_run_out_for_traffic(&self) -> bool {
        self.work() >= MOST_WORK / 2 || self.has_run_out_for_peers()
    }

    fn work(&self) -> Duration {
        work_of_this_thread().saturating_sub(self.work_before)
    }
}

fn work_of_this_thread() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
