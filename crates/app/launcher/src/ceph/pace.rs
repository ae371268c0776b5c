//! The series of probes of [`contrail_failover::pace`], for threads that block, and how long a slow
//! daemon stays out of service.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use contrail_failover::pace::{PROBE_PAUSE, PROBES};

const REST_MAX: Duration = Duration::from_secs(1800);
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);

/// The least time out of service. An idle disk looks sound, and only use can show that it is mended.
/// So the time doubles whenever a daemon is soon sent back.
pub(super) struct Rest {
    first: Duration,
    length: Duration,
    began: Option<Instant>,
    ended: Option<Instant>,
}

impl Rest {
    pub(super) fn new(first: Duration) -> Rest {
        Rest { first, length: first, began: None, ended: None }
    }

    /// Begins the rest, unless it has begun.
    pub(super) fn is_over(&mut self) -> bool {
        if self.began.is_none() {
            let has_relapsed = self.ended.is_some_and(|at| at.elapsed() < RELAPSE_WITHIN);
            self.length = if has_relapsed { REST_MAX.min(self.length * 2) } else { self.first };
        }
        self.began.get_or_insert_with(Instant::now).elapsed() >= self.length
    }

    pub(super) fn end(&mut self) {
        (self.began, self.ended) = (None, Some(Instant::now()));
    }
}

/// What a series takes beyond its pauses. It ends early once that is over `budget`.
pub(super) fn time_probes(
    budget: Duration,
    mut probe: impl FnMut() -> Result<()>,
) -> Result<Duration> {
    let (start, mut taken) = (Instant::now(), Duration::ZERO);
    for count in 1..=PROBES {
        probe()?;
        sleep(PROBE_PAUSE);
        taken = start.elapsed().saturating_sub(PROBE_PAUSE * count);
        if taken > budget {
            break;
        }
    }
    Ok(taken)
}
