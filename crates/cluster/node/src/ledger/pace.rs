//! When a node repeats the put of a round, and when it begins the next round.
//!
//! A put that is late may be *stuck* behind a storage machine that has just failed. Then a repeat under another
//! name overtakes it. Or it is *queued* in a store that is slow for all. Then a repeat only lengthens the queue,
//! and must be deleted as well. So a repeat waits for several times the usual delay, and those that overtake
//! nothing come out of a small budget.

use std::time::Duration;

use tokio::time::Instant;

/// A put takes about 15 ms in a store that has time. None is repeated before this, and no rest follows a quicker one.
pub(super) const REPEAT_AFTER: Duration = Duration::from_millis(200);
const REPEAT_AFTER_MAX: Duration = Duration::from_secs(8);
const USUAL_DELAYS_BEFORE_REPEAT: u32 = 4;
/// Of one round. The budget holds as many, and regains one in each [`BUDGET_INTERVAL`].
pub(super) const REPEATS_MAX: u32 = 4;
const BUDGET_INTERVAL: Duration = Duration::from_secs(5);
/// The usual delay is the median of so many rounds, so that a short stall does not change it.
const ROUNDS_REMEMBERED: usize = 7;
/// A request may wait for a rest and two puts, and those must fit in its patience.
const REST_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pace {
    /// How long the successful puts of the latest rounds took, the newest last.
    delays: [Duration; ROUNDS_REMEMBERED],
    budget_is_full_at: Option<Instant>,
}

impl Pace {
    /// From now, for a round that has just been put and has had so many `repeats`.
    pub(super) fn wait_before_repeat(&self, repeats: u32) -> Duration {
        let first =
            (self.usual_delay() * USUAL_DELAYS_BEFORE_REPEAT).clamp(REPEAT_AFTER, REPEAT_AFTER_MAX);
        let for_budget = self.budget_spent().saturating_sub(BUDGET_INTERVAL * (REPEATS_MAX - 1));
        for_budget.max(first * (1 << repeats))
    }

    pub(super) fn pay_for_repeat(&mut self) {
        self.budget_is_full_at = Some(Instant::now() + self.budget_spent() + BUDGET_INTERVAL);
    }

    /// Notes a put that has succeeded after `delay`, ahead of so many `overtaken` ones. Gives the rest before the
    /// next round, in which a slow store serves others and the round grows.
    pub(super) fn note_success(&mut self, delay: Duration, overtaken: u32) -> Duration {
        let spent = self.budget_spent().saturating_sub(BUDGET_INTERVAL * overtaken);
        self.budget_is_full_at = Some(Instant::now() + spent);
        self.delays[0] = delay;
        self.delays.rotate_left(1);
        self.usual_delay().min(delay).saturating_sub(REPEAT_AFTER).min(REST_MAX)
    }

    fn usual_delay(&self) -> Duration {
        let mut delays = self.delays;
        delays.sort();
        delays[ROUNDS_REMEMBERED / 2]
    }

    /// As the time in which the budget regains it.
    fn budget_spent(&self) -> Duration {
        self.budget_is_full_at.map_or(Duration::ZERO, |at| at.duration_since(Instant::now()))
    }
}
