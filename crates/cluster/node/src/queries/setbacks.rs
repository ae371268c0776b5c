//! How long a job is tried again for a cause that may pass, such as a store that is out of reach.
//!
//! Each cause is timed by itself, and only while the job stands still for it. So a job fails only when one cause has
//! lasted, and under that cause's code, however old the job is and whatever else it has been through.

use std::time::Duration;

use contrail_api::ErrorCode;
use serde::{Deserialize, Serialize};

const CAUSE_LASTS_MAX: Duration = Duration::from_secs(300);
/// An attempt may have stood still for other reasons, such as a lack of cores. No more than this is put down to its cause.
const STANDSTILL_COUNTED_MAX: Duration = Duration::from_secs(60);
/// If an attempt has worked for this long, the cause of the last had passed, and has come back.
const RELAPSE_AFTER: Duration = Duration::from_secs(60);
/// So many in a row, with no attempt getting further than the others, mean that the cause waits at one place of the job.
/// Its times then add up.
const RELAPSES_MAX: u32 = 6;
pub(super) const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// A pause prolongs an outage by at most one part in this many.
const PAUSE_DIVISOR: u32 = 8;

/// One for each cause by which an attempt has failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Setbacks(Vec<Setback>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Setback {
    cause: ErrorCode,
    failures: u32,
    relapses: u32,
    /// Since the last relapse.
    lasted: Duration,
    lasted_before: Duration,
}

/// How a failed attempt has spent its time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Effort {
    /// Until it last advanced.
    pub(super) worked: Duration,
    pub(super) stood_still: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Verdict {
    /// The job may be given up.
    pub(super) has_lasted: bool,
    /// Before the next attempt, if there is one.
    pub(super) pause: Duration,
}

impl Setbacks {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn failures_by(&self, cause: ErrorCode) -> u32 {
        self.0.iter().find(|setback| setback.cause == cause).map_or(0, |setback| setback.failures)
    }

    pub(super) fn add(&mut self, cause: ErrorCode, effort: Effort) -> Verdict {
        if self.failures_by(cause) == 0 {
            let (failures, relapses, lasted, lasted_before) = Default::default();
            self.0.push(Setback { cause, failures, relapses, lasted, lasted_before });
        }
        self.0.iter_mut().find(|setback| setback.cause == cause).expect("it is listed").add(effort)
    }
}

impl Setback {
    fn add(&mut self, Effort { worked, stood_still }: Effort) -> Verdict {
        self.failures = self.failures.saturating_add(1);
        if worked >= RELAPSE_AFTER {
            self.relapses += 1;
            self.lasted_before += std::mem::take(&mut self.lasted);
        } else if self.failures > 1 {
            self.lasted += stood_still.min(STANDSTILL_COUNTED_MAX);
        }
        let before = if self.relapses > RELAPSES_MAX { self.lasted_before } else { Duration::ZERO };
        let has_lasted = before + self.lasted >= CAUSE_LASTS_MAX;
        let pause = worked.max(self.lasted / PAUSE_DIVISOR).clamp(PAUSE_MIN, PAUSE_MAX);
        self.lasted += pause;
        Verdict { has_lasted, pause }
    }
}

#[cfg(test)]
mod tests {
    use ErrorCode::{Crashed, OverBudget, StoreFailed};

    use super::*;

    fn effort(worked: u64, stood_still: u64) -> Effort {
        Effort {
            worked: Duration::from_secs(worked),
            stood_still: Duration::from_secs(stood_still),
        }
    }

    /// How many more such attempts a job gets, and how long they take from the first one's failure on.
    fn endurance(setbacks: &mut Setbacks, cause: ErrorCode, effort: Effort) -> (u32, Duration) {
        let mut time = Duration::ZERO;
        for attempts in 1..1000 {
            let verdict = setbacks.add(cause, effort);
            if verdict.has_lasted {
                return (attempts, time);
            }
            time += verdict.pause + effort.worked + effort.stood_still;
        }
        panic!("it is never given up");
    }

    #[test]
    fn a_job_of_any_age_outlasts_five_minutes_of_a_cause_and_then_ends() {
        for first in [effort(0, 0), effort(3600, 0), effort(0, 3600), effort(180, 149)] {
            for later in
                [effort(0, 0), effort(0, 30), effort(0, 200), effort(59, 0), effort(600, 0)]
            {
                let mut setbacks = Setbacks::default();
                let verdict = setbacks.add(OverBudget, first);
                assert!(!verdict.has_lasted);
                let (attempts, time) = endurance(&mut setbacks, OverBudget, later);
                let time = verdict.pause + later.worked + later.stood_still + time;
                assert!(time >= CAUSE_LASTS_MAX, "{first:?}, then {later:?}: {time:?}");
                assert!(attempts <= 50, "{first:?}, then {later:?}: {attempts}");
            }
        }
    }

    #[test]
    fn one_cause_does_not_use_up_the_patience_for_another() {
        let mut setbacks = Setbacks::default();
        let alone = endurance(&mut setbacks, StoreFailed, effort(0, 0));
        assert_eq!(setbacks.failures_by(Crashed), 0);
        assert_eq!(endurance(&mut setbacks, Crashed, effort(0, 0)), alone);
    }

    #[test]
    fn many_brief_outages_end_no_long_job() {
        let mut setbacks = Setbacks::default();
        assert!((0..20).all(|_| !setbacks.add(StoreFailed, effort(600, 5)).has_lasted));
    }

    #[test]
    fn outages_with_work_between_them_do_not_add_up() {
        let mut setbacks = Setbacks::default();
        for _outage in 0..3 {
            for attempt in [effort(600, 60), effort(0, 60), effort(0, 60), effort(0, 60)] {
                assert!(!setbacks.add(StoreFailed, attempt).has_lasted);
            }
        }
    }
}
