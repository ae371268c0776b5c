//! What the follower does next. Times are counted from any one moment.

use std::{collections::VecDeque, time::Duration};

use contrail_graph::{
    Root,
    link::stream::{Effort, Limits, Pace, StoredEpoch, Tip},
};
use contrail_machine::{InstructionCount, Span};

use super::{
    Assignment, Beginning, CATCHING_UP_FACTOR, Goal, Halt, Merged, Position, Report, Role,
    Settings, Step, Tidying, Urgency,
};

/// A quiet service's news is published after this long, well before its idle executor would be ended.
const PATIENCE: Duration = Duration::from_secs(10);
/// Less than one part in this many of an epoch is published at once. Waiting would save next to no room, and would
/// add to the delay if the follower were then lost.
const TRIFLE_DIVISOR: u64 = 64;
/// While nobody asks, one part in this many of an epoch is worth logging. That is less than a length at the design's rate,
/// so the first query does not find two lengths to be logged.
const UNASKED_DIVISOR: u64 = 2;
/// Queries wait for one length after another of a backlog this short, so no epoch of it is held back from them.
const NEAR_EPOCHS: u64 = 8;
/// A task ends after this long even if there is more to do. The queries that have come meanwhile then go first.
const SHIFT_LASTS: Duration = Duration::from_secs(60);
/// About what it logs in that time.
const EPOCHS_PER_SHIFT: u64 = 32;
/// A task that has stood behind queries for this long is given up once a more urgent one is due.
const STARVED_AFTER: Duration = Duration::from_secs(4);
/// One that has had this much CPU time meanwhile is only in a long epoch.
const STARVED_BELOW: Duration = Duration::from_secs(1);
/// A stream gives up once it is this far behind a service that so many cores could not keep up with.
const LIMITS: Limits = Limits { cores: 8.0, lag: Duration::from_secs(300) };

/// Any number of these may go on from one tip, as long as only one has its own tips published.
#[derive(Debug)]
pub struct Course {
    pub(super) settings: Settings,
    pub(super) goal: Goal,
    tip: Tip,
    /// That of the tip. `None` until the first report.
    pub(super) root: Option<Root>,
    /// That of the follower's job, while there is one.
    shift: Option<Shift>,
    pub(super) position: Position,
    /// What other workers have been asked to prepare, and is not published yet.
    pub(super) spread: Option<Span>,
    /// Of the stretches in that.
    pub(super) stretch_ends: Vec<InstructionCount>,
    /// In order. Like the merges, they are kept until they are published, since a task may be lost at any step.
    pub(super) prepared: VecDeque<StoredEpoch>,
    /// The spans of the merges that are under way.
    pub(super) merging: Vec<Span>,
    pub(super) merges: Vec<PendingMerge>,
    /// What the tips since the last that was taken have made needless. `None` if there are no such tips.
    needless: Option<Vec<String>>,
    pub(super) pace: Pace,
    /// The next report is wanted even if it has no news.
    wants_report: bool,
    expired_until: InstructionCount,
    /// When the tip last moved, or last was at the goal. Whoever takes a stream over has no patience at first.
    patient_since: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Shift {
    urgency: Urgency,
    began_at: Duration,
    /// When it was last seen to get on.
    active_at: Duration,
    cpu_time: Duration,
}

#[derive(Debug)]
pub(super) struct PendingMerge {
    pub(super) merged: Merged,
    pub(super) is_handed_over: bool,
}

impl Course {
    pub fn new(tip: Tip, goal: Goal, settings: Settings) -> Course {
        let mut course = Course {
            settings,
            goal,
            // A root that has not been seen may have merges due.
            wants_report: tip.root().is_some(),
            tip,
            root: None,
            shift: None,
            position: Position::default(),
            spread: None,
            stretch_ends: Vec::new(),
            prepared: VecDeque::new(),
            merging: Vec::new(),
            merges: Vec::new(),
            needless: None,
            pace: Pace::default(),
            expired_until: InstructionCount(0),
            patient_since: None,
        };
        course.position.logged_until = course.published_until();
        course
    }

    pub fn goal(&self) -> Goal {
        self.goal
    }

    pub fn aim(&mut self, goal: Goal, now: Duration) {
        if self.published_until() >= self.goal.span.end {
            self.patient_since = Some(now);
        }
        self.goal = goal;
    }

    /// The newest that has been reported. All its objects are in the store.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    pub fn stored_bytes(&self) -> u64 {
        self.root.as_ref().map_or(0, Root::stored_bytes)
    }

    /// What the reports since the last [`Course::take_needless`] have made needless. `None` if there were none.
    pub fn needless(&self) -> Option<&[String]> {
        self.needless.as_deref()
    }

    /// They may go once the tip is published, and no query reads an earlier one.
    pub fn take_needless(&mut self) -> Option<Vec<String>> {
        self.needless.take()
    }

    /// Has the tip reported again, even if it does not move.
    pub fn want_report(&mut self) {
        self.wants_report = true;
    }

    /// Whether the last tip that was taken is at the goal, and no job is under way or due.
    pub fn is_at_rest(&self, now: Duration) -> bool {
        self.published_until() >= self.goal.span.end
            && self.needless.is_none()
            && !self.has_work(now)
            && self.shift.is_none()
            && self.merging.is_empty()
            && self.due_merge().is_none()
    }

    /// Whether to go on.
    pub fn judge(&self) -> Result<(), Halt> {
        let (goal, end) = (&self.goal, self.published_until());
        if end < goal.span.start {
            return Err(Halt::Overtaken);
        } else if goal.is_last && end >= goal.span.end {
            return Ok(());
        }
        let (budget, recorded_since) = (self.settings.budget, |start| goal.recorded_since(start));
        let lag = goal.run_time_of(goal.span.end.0.saturating_sub(end.0));
        let size = self.root.iter().try_for_each(|root| budget.check(root, recorded_since));
        size.and(self.pace.cores_wanted(lag, LIMITS)).map(drop).map_err(Halt::Verdict)
    }

    /// The follower's next job, if there is work for it. It takes the place of any that is under way, whose
    /// task must not be heard again.
    pub fn begin_shift(&mut self, now: Duration) -> Option<Assignment> {
        let urgency = self.urgency();
        let is_starved = |shift: &mut Shift| {
            shift.urgency == Urgency::Background
                && urgency != Urgency::Background
                && now >= shift.active_at + STARVED_AFTER
        };
        self.wants_report |= self.shift.take_if(is_starved).is_some();
        if self.shift.is_some() || !self.has_work(now) {
            return None;
        }
        self.shift =
            Some(Shift { urgency, began_at: now, active_at: now, cpu_time: Duration::ZERO });
        let start = self.published_until().0;
        let end = start.saturating_add(EPOCHS_PER_SHIFT * super::EPOCH_INSTRUCTIONS);
        Some(self.assign(Span::new(start, end), vec![Role::Follow], urgency))
    }

    /// Takes all that the follower's present job has cost.
    pub fn note_cpu_time(&mut self, cpu_time: Duration, now: Duration) {
        if let Some(shift) = &mut self.shift
            && cpu_time >= shift.cpu_time + STARVED_BELOW
        {
            (shift.cpu_time, shift.active_at) = (cpu_time, now);
        }
    }

    pub fn end_shift(&mut self) {
        self.shift = None;
    }

    /// For a task that starts, and whose executor may or may not be the last one's.
    pub fn begin_task(&mut self, now: Duration) -> Beginning {
        self.note_call(now);
        self.merges.iter_mut().for_each(|merge| merge.is_handed_over = false);
        Beginning { tip: self.tip.clone(), at: self.published_until() }
    }

    /// `None` if there is nothing to do now.
    pub fn next_step(&mut self, position: Position, now: Duration) -> Option<Step> {
        self.note_call(now);
        self.position = position;
        // A task of another class takes over, but only between two epochs.
        let is_over = |shift: Shift| match shift.urgency {
            Urgency::Background if self.goal.is_awaited => true,
            Urgency::Slight if self.urgency() != Urgency::Slight => true,
            _ => now >= shift.began_at + SHIFT_LASTS,
        };
        if self.shift.is_none_or(is_over) {
            // Another task must follow, for the epochs that this one has logged and not named.
            self.wants_report |= position.logged_until > self.published_until();
            return Some(Step::End);
        }
        let epoch = self.next_epoch(now);
        // Somebody may be waiting for the epoch that is held back.
        if !self.wants_tidying() || epoch == Some(Step::Flush) {
            return epoch;
        }
        let merged = self.merges.iter_mut().find(|merge| !merge.is_handed_over).map(|merge| {
            merge.is_handed_over = true;
            merge.merged.clone()
        });
        (self.wants_report, self.expired_until) = (false, self.kept_from());
        Some(Step::Tidy(Box::new(Tidying { merged, kept_from: self.expired_until })))
    }

    pub fn note_report(&mut self, report: Report, now: Duration) {
        self.note_call(now);
        let Report { tip, root, mut needless, cpu_time, serial_time } = report;
        let before = self.published_until();
        self.tip = tip;
        let end = self.published_until();
        if end > before {
            self.patient_since = Some(now);
        }
        let run_time = self.goal.run_time_of(end.0.saturating_sub(before.0));
        self.pace.add(Effort { run_time, cpu_time, serial_time });
        while let Some(epoch) = self.prepared.pop_front_if(|epoch| epoch.span.end <= end) {
            needless.extend(epoch.objects());
        }
        self.spread.take_if(|spread| spread.end <= end);
        self.stretch_ends.retain(|&stretch_end| stretch_end > end);
        self.merges.retain(|PendingMerge { merged, is_handed_over }| {
            !is_handed_over || root.volumes.contains(&merged.job.inputs[0])
        });
        self.root = Some(root);
        self.needless.get_or_insert_default().append(&mut needless);
    }

    pub(super) fn assign(&self, span: Span, roles: Vec<Role>, urgency: Urgency) -> Assignment {
        let (goal, budget) = (self.goal, self.settings.budget);
        let earned =
            goal.recorded_since(goal.span.start).saturating_mul(budget.bytes_per_recorded_byte);
        let bytes_max = earned.saturating_add(budget.spare_bytes);
        Assignment { goal, roles, span, bytes_max, urgency }
    }

    fn urgency(&self) -> Urgency {
        self.settings.urgency_of(self.backlog(), self.goal.is_awaited)
    }

    fn backlog(&self) -> Span {
        Span { start: self.published_until(), end: self.goal.span.end }
    }

    fn note_call(&mut self, now: Duration) {
        self.shift.iter_mut().for_each(|shift| shift.active_at = now);
    }

    fn published_until(&self) -> InstructionCount {
        self.tip.root().map_or(self.goal.span.start, |root| root.span.end)
    }

    /// A merge that found its inputs deleted would take the graph to be damaged.
    fn kept_from(&self) -> InstructionCount {
        self.merging.iter().map(|span| span.start).fold(self.goal.kept_from, Ord::min)
    }

    fn has_work(&self, now: Duration) -> bool {
        self.wants_tidying() || self.next_epoch(now).is_some()
    }

    fn wants_tidying(&self) -> bool {
        self.wants_report
            || self.merges.iter().any(|merge| !merge.is_handed_over)
            || (self.kept_from() > self.expired_until && self.tip.root().is_some())
    }

    fn next_epoch(&self, now: Duration) -> Option<Step> {
        let (Position { logged_until: at, holds_epoch }, goal) = (self.position, &self.goal);
        let spread = self.spread.filter(|spread| at < spread.end);
        if spread.is_some_and(|spread| at >= spread.start) {
            let next = self.prepared.iter().find(|epoch| epoch.span.start == at);
            return if holds_epoch { Some(Step::Flush) } else { next.cloned().map(Step::Take) };
        }
        let left = spread.map_or(goal.span.end, |spread| spread.start).0.saturating_sub(at.0);
        let epoch = self.settings.epoch_instructions;
        let is_overdue = self.backlog().len() < epoch / TRIFLE_DIVISOR
            || self.patient_since.is_none_or(|since| now >= since + PATIENCE);
        let is_wanted = goal.is_awaited || goal.is_last || is_overdue;
        // Whoever waits for the end of a long backlog gains nothing by an early flush.
        let is_near = left < NEAR_EPOCHS * epoch;
        // A successor publishes a short epoch first, so that queries go on waiting and a row of losses leaves progress.
        let is_new = self.patient_since.is_none() && self.tip.root().is_some();
        let is_first = is_new && at.0 <= self.published_until().0.saturating_add(epoch);
        let is_urgent = is_first || is_near && (goal.is_awaited || is_overdue);
        if holds_epoch && (is_wanted && left == 0 || is_urgent) {
            return Some(Step::Flush);
        }
        let len = match left < 2 * epoch {
            _ if is_first => left.min(epoch),
            true => left,
            false => (left / 2).min(CATCHING_UP_FACTOR * epoch),
        };
        let is_due = is_wanted || spread.is_some() || left >= epoch / UNASKED_DIVISOR;
        let until = InstructionCount(at.0 + len);
        (is_due && len > 0).then_some(Step::Log { length: goal.length, until })
    }
}

#[cfg(test)]
mod tests {
    use contrail_graph::link::stream::Budget;

    use super::*;

    const EPOCH: u64 = 1000;
    const GOAL: Goal = Goal {
        length: [0; 32],
        span: Span { start: InstructionCount(0), end: InstructionCount(EPOCH) },
        kept_from: InstructionCount(0),
        recorded_bytes_per_instruction: 0.0,
        seconds_per_instruction: 0.0,
        is_awaited: false,
        is_last: false,
    };

    fn in_background_shift() -> Course {
        let budget = Budget { bytes_per_recorded_byte: 0, spare_bytes: u64::MAX };
        let settings = Settings { epoch_instructions: EPOCH, budget };
        let mut course = Course::new(Tip::default(), GOAL, settings);
        course.begin_shift(Duration::ZERO).unwrap();
        course
    }

    #[test]
    fn the_first_query_replaces_a_background_shift_only_if_that_gets_no_core() {
        for (cpu_time, is_replaced) in [(STARVED_BELOW / 2, true), (STARVED_AFTER, false)] {
            let mut course = in_background_shift();
            course.note_cpu_time(cpu_time, STARVED_AFTER);
            course.aim(Goal { is_awaited: true, ..GOAL }, STARVED_AFTER);
            assert_eq!(course.begin_shift(STARVED_AFTER).is_some(), is_replaced);
        }
    }

    #[test]
    fn a_shift_that_is_ended_before_it_has_published_its_last_epoch_has_a_successor() {
        let mut course = in_background_shift();
        let position = Position { logged_until: GOAL.span.end, holds_epoch: false };
        assert_eq!(course.next_step(position, SHIFT_LASTS), Some(Step::End));
        course.end_shift();
        assert!(course.begin_shift(SHIFT_LASTS).is_some());
    }

    #[test]
    fn three_seconds_at_the_designs_rate_are_logged_at_once_though_nobody_asks() {
        let (mut course, now) = (in_background_shift(), Duration::ZERO);
        course.aim(Goal { span: Span::new(0, 0), ..GOAL }, now);
        course.aim(Goal { span: Span::new(0, EPOCH * 3 / 4), ..GOAL }, now);
        assert!(matches!(course.next_step(Position::default(), now), Some(Step::Log { .. })));
    }
}
