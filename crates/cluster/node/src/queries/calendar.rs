//! Tells a query's age without a wall clock, so that a clock that jumps cannot make answers vanish.
//!
//! etcd holds the revisions that it had reached at some moments, and the time between each two. A
//! reaper adds a step once it has seen the calendar unchanged for long enough by its own steady clock.
//! Time that no reaper has watched is not counted, so an age is never too great.
//!
//! A rebuild has only the times at which the queries ended. It makes the steps from those, and goes by
//! the earlier of this host's clock and the store's.

use std::time::Duration;

use contrail_api::ApiError;
use contrail_etcd::{Compare, CompareOp, Etcd, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::stored::{decode, encode, unavailable};

/// Holds the steps, the newest first.
const KEY: &str = "/contrail/expiry/steps";
const STEPS_PER_RETENTION: u32 = 168;
/// The steps from before the retention was raised are short, and so there can be more.
const STEPS_MAX: usize = 4 * STEPS_PER_RETENTION as usize;

pub(super) struct Calendar {
    etcd: Etcd,
    retention: Duration,
    /// The revision of [`KEY`], and when this node first saw it.
    seen: Option<(i64, Instant)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    revision: i64,
    /// At least this long after the step before.
    milliseconds: u64,
}

/// Of a job that needs no coordinator.
pub(super) struct Ending {
    /// The one by which it expires.
    pub(super) revision: i64,
    pub(super) unix_milliseconds: u64,
}

impl Calendar {
    pub(super) fn new(etcd: Etcd, retention: Duration) -> Calendar {
        Calendar { etcd, retention, seen: None }
    }

    pub(super) fn step_length(&self) -> Duration {
        self.retention / STEPS_PER_RETENTION
    }

    /// Adds a step if one is due. All revisions below the returned one are older than the retention.
    pub(super) async fn turn(&mut self) -> Result<i64, ApiError> {
        let asked_at = Instant::now();
        let response = self.etcd.range(KEY, Default::default()).await.map_err(unavailable)?;
        let entry = response.kvs().first();
        let steps: Vec<Step> = entry.map(decode).transpose()?.unwrap_or_default();
        let horizon = self.first_old_step(&steps).map_or(0, |place| steps[place].revision);
        let revision = entry.map_or(0, |entry| entry.mod_revision());
        match self.seen {
            Some((seen, since)) if seen == revision && asked_at - since < self.step_length() => {}
            Some((seen, since)) if seen == revision => {
                let step = Step {
                    revision: response.revision() + 1,
                    milliseconds: (asked_at - since).as_millis() as u64,
                };
                let txn = Txn::new()
                    .when([Compare::mod_revision(KEY, CompareOp::Equal, revision)])
                    .and_then([TxnOp::put(KEY, encode(&self.with_step(steps, step)), None)]);
                let written = self.etcd.txn(txn).await.map_err(unavailable)?;
                self.seen = Some((written.revision(), Instant::now()));
            }
            _ => self.seen = Some((revision, Instant::now())),
        }
        Ok(horizon)
    }

    /// Gives an etcd that has no calendar one for these ended jobs, as it is at the Unix time `now`.
    pub(super) async fn restore(&self, endings: &[Ending], now: u64) -> Result<(), ApiError> {
        let absent = Compare::version(KEY, CompareOp::Equal, 0);
        let latest = self.etcd.txn(Txn::new()).await.map_err(unavailable)?.revision();
        let steps = encode(&steps_for(endings, self.retention, now, latest));
        let txn = Txn::new().when([absent]).and_then([TxnOp::put(KEY, steps, None)]);
        self.etcd.txn(txn).await.map(drop).map_err(unavailable)
    }

    pub(super) async fn exists(&self) -> Result<bool, ApiError> {
        Ok(self.etcd.get(KEY).await.map_err(unavailable)?.is_some())
    }

    /// The place of the newest step that is at least the retention old.
    fn first_old_step(&self, steps: &[Step]) -> Option<usize> {
        let mut age = Duration::ZERO;
        steps.iter().position(|step| {
            let is_old = age >= self.retention;
            age += Duration::from_millis(step.milliseconds);
            is_old
        })
    }

    fn with_step(&self, mut steps: Vec<Step>, newest: Step) -> Vec<Step> {
        steps.insert(0, newest);
        steps.truncate(self.first_old_step(&steps).map_or(usize::MAX, |place| place + 1));
        if steps.len() > STEPS_MAX {
            let removed = steps.remove(STEPS_MAX - 1);
            steps[STEPS_MAX - 2].milliseconds += removed.milliseconds;
        }
        steps
    }
}

/// Every job below a step's revision had ended by the step's time.
fn steps_for(endings: &[Ending], retention: Duration, now: u64, latest: i64) -> Vec<Step> {
    let milliseconds = (retention.as_millis() as u64).div_ceil(STEPS_PER_RETENTION.into());
    let step = |place| {
        let time = now.saturating_sub(milliseconds.saturating_mul(place));
        let later = endings.iter().filter(|ending| ending.unix_milliseconds > time);
        Step { revision: later.map(|it| it.revision).min().unwrap_or(latest + 1), milliseconds }
    };
    (0..=STEPS_PER_RETENTION.into()).map(step).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_calendar_expires_no_job_that_ended_within_the_retention() {
        let horizon = |endings: &[(i64, u64)]| {
            let ending = |&(revision, unix_milliseconds)| Ending { revision, unix_milliseconds };
            let endings = Vec::from_iter(endings.iter().map(ending));
            let steps = steps_for(&endings, Duration::from_secs(168), 1_000_000, 99);
            steps.last().unwrap().revision
        };
        assert_eq!(horizon(&[(5, 800_000), (6, 832_000), (7, 832_001), (8, 999_000)]), 7);
        assert_eq!(horizon(&[(5, 900_000), (6, 800_000)]), 5);
        assert_eq!(horizon(&[(5, 800_000)]), 100);
    }
}
