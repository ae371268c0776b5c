//! Telling a query that kills its coordinators from one that is merely unlucky.
//!
//! Nobody can tell whether a dead coordinator was killed by its query. But a query that does kill
//! stops at the same place each time, and one that is unlucky keeps advancing. So each attempt saves
//! a *mark* of how far the query has ever come, and failures are forgiven only well past that.
//!
//! A query also stands still if nodes die, for other reasons, sooner than its tasks can end. So its last
//! two coordinators first [rest](super::rest), and a death during a rest is not counted.

use std::collections::VecDeque;
use std::time::Duration;

use contrail_api::Progress;
use contrail_peers::PeerId;
use serde::{Deserialize, Serialize};

use super::setbacks::Setbacks;

/// From this many deaths on, a query is kept from stopping more nodes than that at a time.
pub(super) const DEATHS_TO_QUARANTINE: usize = 2;
/// From this many deaths on, a query gets a coordinator that has no other suspect, so that a
/// guilty one cannot take an innocent one down with it to the end.
pub(super) const DEATHS_TO_SUSPECT: usize = 3;
/// From this many deaths on, each coordinator rests before it runs the query.
pub(super) const DEATHS_TO_REST: usize = 4;
pub(super) const DEATHS_TO_FAIL: usize = 6;
const LOST_COORDINATORS_MAX: usize = 4 * DEATHS_TO_FAIL;
/// The mark moves in steps of at least one part in this many, which spares etcd.
const STEP_DIVISOR: u64 = 32;
/// A coordinator dies up to a check after it has saved the mark. So an attempt is further than the
/// dead ones only if it lives for this many checks beyond the mark.
const CHECKS_TO_SURVIVE: usize = 2;

/// What has gone wrong since the query last got further than ever before.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FailureHistory {
    /// The last coordinator, unless it let go in good order.
    holder: Option<PeerId>,
    /// The holder has not begun to run the query, which therefore cannot be the cause of its death.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_resting: bool,
    /// Earlier coordinators that ran the query, and did not let go in good order.
    lost: Vec<PeerId>,
    /// Attempts that ended in a way that the next may not, as when the store is out of reach.
    transient_failures: u32,
    #[serde(default, skip_serializing_if = "Setbacks::is_empty")]
    pub(super) setbacks: Setbacks,
    /// How many coordinators have lost the job alive, since they seemed cut off. All nodes may be in
    /// that state, so each gets twice as long as the last. Progress does not lower this, since a handover loses it.
    #[serde(default)]
    distrusted: u32,
    /// The mark.
    pub(super) furthest: Advance,
}

/// How far an attempt has come. It is compared field by field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Advance {
    answer_bytes: u64,
    /// Of a flow, whose other counts are those of its latest step.
    #[serde(default)]
    steps: u32,
    epochs_crossed: u32,
    instructions: u64,
}

/// How far an attempt had come at each of its last few checks, the oldest first.
pub(super) struct RecentAdvances(VecDeque<Advance>);

impl FailureHistory {
    pub(super) fn holder(&self) -> Option<PeerId> {
        self.holder
    }

    pub(super) fn lost(&self) -> &[PeerId] {
        &self.lost
    }

    /// The lost coordinators that are no longer members. One that was only paused is no death.
    pub(super) fn deaths(&self, is_member: impl Fn(PeerId) -> bool) -> usize {
        self.lost.iter().filter(|&&node| !is_member(node)).count()
    }

    pub(super) fn let_go(&mut self) {
        self.holder = None;
    }

    pub(super) fn distrusted(&self) -> u32 {
        self.distrusted
    }

    pub(super) fn add_distrusted(&mut self) {
        self.distrusted = self.distrusted.saturating_add(1);
    }

    /// For a coordinator that has shown that not all nodes are cut off.
    pub(super) fn forget_distrusted(&mut self) {
        self.distrusted = 0;
    }

    /// The node of a transient failure gives way to the others.
    pub(super) fn prefer_another_node(&mut self) {
        self.transient_failures = self.transient_failures.saturating_add(1);
    }

    pub(super) fn prefers_another_node(&self) -> bool {
        self.transient_failures > 0
    }

    pub(super) fn is_clear(&self) -> bool {
        self.lost.is_empty() && !self.prefers_another_node()
    }

    /// If the attempt is well past the mark, moves the mark, forgives everything, and says so.
    pub(super) fn move_mark(&mut self, RecentAdvances(recent): &RecentAdvances) -> bool {
        let (oldest, newest) = (recent[0], recent[CHECKS_TO_SURVIVE]);
        let judged = if self.is_clear() { newest } else { oldest };
        let is_further = judged.is_well_past(self.furthest);
        if is_further {
            let furthest = self.furthest.joined(judged).joined(newest);
            let FailureHistory { holder, distrusted, .. } = *self;
            *self = FailureHistory { holder, distrusted, furthest, ..FailureHistory::default() };
        }
        is_further
    }

    pub(super) fn pass_to(&mut self, successor: PeerId) {
        let was_resting = std::mem::take(&mut self.is_resting);
        if let Some(node) = self.holder.replace(successor).filter(|_| !was_resting) {
            self.lost.retain(|&earlier| earlier != node);
            self.lost.insert(0, node);
            self.lost.truncate(LOST_COORDINATORS_MAX);
        }
    }
}

/// How long a coordinator must live without running a query that has seen so many `deaths`. The rest before
/// the last chance is long enough for a watchdog to end a node that was stalling when the rest began.
pub(super) fn rest_after(deaths: usize, stall_timeout: Duration) -> Duration {
    match deaths {
        ..DEATHS_TO_REST => Duration::ZERO,
        DEATHS_TO_REST => stall_timeout / 2,
        _ => stall_timeout * 2,
    }
}

impl Advance {
    pub(super) fn answer_bytes(self) -> u64 {
        self.answer_bytes
    }

    /// A step in any count will do, since a query may replay for long without writing a row, and a
    /// successor may cut the run into fewer epochs.
    fn is_well_past(self, mark: Advance) -> bool {
        let is_a_step = |now: u64, then: u64| now > then.saturating_add(then / STEP_DIVISOR);
        is_a_step(self.answer_bytes, mark.answer_bytes)
            || is_a_step(self.steps.into(), mark.steps.into())
            || is_a_step(self.epochs_crossed.into(), mark.epochs_crossed.into())
            || is_a_step(self.instructions, mark.instructions)
    }

    /// No count of the mark ever falls, or the same step could be forgiven twice.
    fn joined(self, other: Advance) -> Advance {
        Advance {
            answer_bytes: self.answer_bytes.max(other.answer_bytes),
            steps: self.steps.max(other.steps),
            epochs_crossed: self.epochs_crossed.max(other.epochs_crossed),
            instructions: self.instructions.max(other.instructions),
        }
    }
}

impl RecentAdvances {
    pub(super) fn new() -> RecentAdvances {
        RecentAdvances([Advance::default(); CHECKS_TO_SURVIVE + 1].into())
    }

    /// Whether the attempt has come further since the check before the last.
    pub(super) fn has_just_advanced(&self) -> bool {
        self.0[CHECKS_TO_SURVIVE] > self.0[CHECKS_TO_SURVIVE - 1]
    }

    pub(super) fn note_steps(&mut self, steps: u32) {
        self.0[CHECKS_TO_SURVIVE].steps = steps;
    }

    pub(super) fn push(&mut self, progress: &Progress) {
        let crossed = [progress.forward_epochs, progress.backward_epochs];
        self.0.pop_front();
        self.0.push_back(Advance {
            answer_bytes: progress.answer_bytes.0,
            steps: 0,
            epochs_crossed: crossed.into_iter().flatten().sum(),
            instructions: progress.instructions_done.0,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What an attempt writes from one check to the next.
    const PACE: u64 = 400;

    #[test]
    fn a_flow_is_forgiven_its_lost_coordinators_for_steps_that_none_had_done() {
        let mut history = FailureHistory::default();
        let forgiven = [3, 3, 4].map(|steps| {
            history.pass_to(PeerId::fresh("node"));
            let mut recent = RecentAdvances::new();
            for _ in 0..=CHECKS_TO_SURVIVE {
                recent.push(&Progress::default());
                recent.note_steps(steps);
            }
            history.move_mark(&recent)
        });
        assert_eq!(forgiven, [true, false, true]);
    }

    /// The deaths that each coordinator finds, when each writes the answer from its start and dies
    /// where `reached` says. The checks of each fall at other places.
    fn counts(reached: impl Fn(u64) -> u64) -> Vec<usize> {
        let mut failures = FailureHistory::default();
        let attempt = |node| {
            failures.pass_to(PeerId(node));
            let (deaths, mut recent) = (failures.deaths(|_| false), RecentAdvances::new());
            for bytes in (node * 130 % PACE..=reached(node)).step_by(PACE as usize) {
                recent.push(&Progress { answer_bytes: bytes.into(), ..Progress::default() });
                failures.move_mark(&recent);
            }
            deaths
        };
        (1..=20).map(attempt).collect()
    }

    #[test]
    fn only_a_query_that_stops_advancing_is_blamed() {
        for point in [300, 3000, 30_000] {
            assert_eq!(counts(|_| point)[DEATHS_TO_FAIL], DEATHS_TO_FAIL, "at {point}");
        }
        let worst = |reached: fn(u64) -> u64| counts(reached).into_iter().max().unwrap();
        assert!(worst(|attempt| attempt * 4 * PACE) < DEATHS_TO_SUSPECT);
        assert!(worst(|attempt| attempt * PACE) < DEATHS_TO_FAIL);
        assert!(worst(|attempt| attempt.min(3) * 4 * PACE) >= DEATHS_TO_FAIL);
    }

    #[test]
    fn a_query_that_advances_without_writing_rows_is_not_blamed() {
        let mut failures = FailureHistory::default();
        for node in 1..=20 {
            failures.pass_to(PeerId(node));
            assert!(failures.deaths(|_| false) < DEATHS_TO_SUSPECT, "at attempt {node}");
            let mut recent = RecentAdvances::new();
            for check in 0..node * 4 {
                let (answer_bytes, instructions_done) = (1000.into(), (check * PACE).into());
                recent.push(&Progress { answer_bytes, instructions_done, ..Progress::default() });
                failures.move_mark(&recent);
            }
        }
    }

    #[test]
    fn a_successor_that_replays_further_is_forgiven_though_it_has_crossed_fewer_epochs() {
        let furthest =
            Advance { answer_bytes: 0, steps: 0, epochs_crossed: 40, instructions: 1000 };
        let mut failures = FailureHistory { furthest, ..FailureHistory::default() };
        [1, 2].into_iter().for_each(|node| failures.pass_to(PeerId(node)));
        let further = Advance { epochs_crossed: 10, instructions: 2000, ..furthest };
        assert!(failures.move_mark(&RecentAdvances([further; CHECKS_TO_SURVIVE + 1].into())));
    }

    /// Passes a query that never advances through coordinators that something else kills after these
    /// numbers of seconds. Returns how many of them ran it, and whether it was given up.
    fn fate(lifetimes: impl IntoIterator<Item = u64>) -> (usize, bool) {
        let (mut failures, mut runs) = (FailureHistory::default(), 0);
        for (node, lifetime) in (1..).zip(lifetimes) {
            failures.pass_to(PeerId(node));
            let deaths = failures.deaths(|_| false);
            if deaths >= DEATHS_TO_FAIL {
                return (runs, true);
            }
            let rest = rest_after(deaths, Duration::from_secs(20));
            failures.is_resting = Duration::from_secs(lifetime) < rest;
            runs += usize::from(!failures.is_resting);
        }
        (runs, false)
    }

    #[test]
    fn a_harmless_query_is_not_blamed_for_nodes_that_die_sooner_than_its_tasks_end() {
        assert_eq!(fate([1; 100]), (4, false));
        assert_eq!(fate([30; 100]), (5, false));
    }

    /// The early deaths may be the work of another guilty query.
    #[test]
    fn deaths_during_rests_let_a_guilty_query_stop_no_more_nodes() {
        let until_it_is_run = u64::MAX;
        assert_eq!(fate([until_it_is_run; 100]), (6, true));
        assert_eq!(fate([until_it_is_run; 4].into_iter().chain([1, 1, 60].repeat(30))), (6, true));
    }

    #[test]
    fn a_holder_that_an_earlier_release_stored_was_running_the_query() {
        let stored = serde_json::json!({
            "holder": PeerId(1), "lost": [], "transient_failures": 0, "furthest": Advance::default(),
        });
        let mut failures: FailureHistory = serde_json::from_value(stored).unwrap();
        failures.pass_to(PeerId(2));
        assert_eq!(failures.lost(), [PeerId(1)]);
    }

    #[test]
    fn pauses_handovers_and_repeats_are_not_deaths() {
        let mut failures = FailureHistory::default();
        [1, 2, 1, 2, 1, 3].into_iter().for_each(|node| failures.pass_to(PeerId(node)));
        failures.let_go();
        failures.pass_to(PeerId(4));
        assert_eq!(failures.deaths(|_| false), 2);
        assert_eq!(failures.deaths(|node| node == PeerId(1)), 1);
    }
}
