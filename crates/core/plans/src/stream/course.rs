//! What the follower does next. Times are counted from any one moment.

use std::time::Duration;

use contrail_graph::{
    Root,
    link::stream::{Effort, Limits, Pace, Published, Tip},
};
use contrail_machine::{InstructionCount, Span};

use super::{
    Assignment, Beginning, CATCHING_UP_FACTOR, Chore, Goal, Halt, Merged, Position, Report,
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
/// What would take one thread longer than this to log is cut into pieces for the node's idle cores. They cost up to twice
/// as much (`journal/live-answers.md`), so a logger that keeps up with its service works alone.
const PIECE_TIME_AWAITED: Duration = Duration::from_millis(750);
const PIECE_TIME_UNASKED: Duration = Duration::from_secs(4);
/// The replay must run ahead plainly to each piece's start, so more would end no sooner.
const PIECES_MAX: u32 = 8;
/// Until the follower has measured it.
const USUAL_SECONDS_PER_INSTRUCTION: f64 = 3e-9;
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
    /// How many of its volumes have no index.
    pub(super) unindexed: usize,
    /// That of the follower's job, while there is one.
    shift: Option<Shift>,
    pub(super) position: Position,
    /// That of the job which links its backlog, while there is one. The follower has no task meanwhile.
    pub(super) wave: Option<Urgency>,
    pub(super) has_waves: bool,
    /// Since when its waves have gone before the queries that came earlier.
    pub(super) senior_since: Option<Duration>,
    /// The most that one job could be given.
    pub(super) cores: u32,
    /// What waves have made needless since the last report.
    unreported: Vec<String>,
    /// The spans of the merges that are under way.
    pub(super) merging: Vec<Span>,
    /// They are kept until they are published, since a task may be lost at any step.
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
    /// For a background task, how far it goes once queries have come. Its successor would first wait for its indexes.
    serves_until: Option<InstructionCount>,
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
            unindexed: 0,
            shift: None,
            position: Position::default(),
            wave: None,
            has_waves: true,
            senior_since: None,
            cores: 0,
            unreported: Vec::new(),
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
        if self.backlog().len() < NEAR_EPOCHS * self.settings.epoch_instructions {
            self.senior_since = None;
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
            && self.wave.is_none()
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
        if self.shift.is_some() || self.wave.is_some() || !self.has_work(now) {
            return None;
        }
        let (cpu_time, serves_until) = Default::default();
        self.shift = Some(Shift { urgency, began_at: now, active_at: now, cpu_time, serves_until });
        let start = self.published_until().0;
        let end = start.saturating_add(EPOCHS_PER_SHIFT * super::EPOCH_INSTRUCTIONS);
        Some(self.assign(Span::new(start, end), Chore::Follow, urgency))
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
        self.wants_report |= self.unindexed > 0;
    }

    /// For a task that starts, and whose executor may or may not be the last one's.
    pub fn begin_task(&mut self, now: Duration) -> Beginning {
        self.note_call(now);
        self.merges.iter_mut().for_each(|merge| merge.is_handed_over = false);
        Beginning { tip: self.tip.clone(), at: self.published_until() }
    }

    /// `None` if there is nothing to do now. The follower's node has so many cores that no task uses.
    pub fn next_step(
        &mut self,
        position: Position,
        idle_cores: u32,
        now: Duration,
    ) -> Option<Step> {
        self.note_call(now);
        self.position = position;
        let epoch = self.next_epoch(idle_cores, now);
        // Somebody may be waiting for the epoch that is held back.
        if epoch == Some(Step::Flush) {
            return epoch;
        } else if self.is_shift_over(now) {
            // Another task must follow, for what this one has logged and may not publish.
            self.wants_report |= position.logged_until > self.published_until();
            return Some(Step::End);
        } else if !self.wants_tidying() {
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
        let Report { tip, root, unindexed, mut needless, cpu_time, serial_time, .. } = report;
        let before = self.published_until();
        self.tip = tip;
        let end = self.published_until();
        if end > before {
            self.patient_since = Some(now);
        }
        let run_time = self.goal.run_time_of(end.0.saturating_sub(before.0));
        self.pace.add(Effort { run_time, cpu_time, serial_time });
        needless.append(&mut self.unreported);
        self.merges.retain(|PendingMerge { merged, is_handed_over }| {
            !is_handed_over || root.volumes.contains(&merged.job.inputs[0])
        });
        (self.root, self.unindexed) = (Some(root), unindexed);
        self.needless.get_or_insert_default().append(&mut needless);
    }

    /// Goes on from the tip of a wave. Returns how many instructions that has added.
    pub(super) fn adopt(&mut self, Published { tip, needless }: Published, now: Duration) -> u64 {
        let before = self.published_until();
        (self.tip, self.patient_since, self.wants_report) = (tip, Some(now), true);
        self.unreported.extend(needless);
        self.position = Position { logged_until: self.published_until(), ..Position::default() };
        self.published_until().0.saturating_sub(before.0)
    }

    /// Whether it has no task, and none is due.
    pub(super) fn is_follower_still(&self, now: Duration) -> bool {
        self.shift.is_none() && !self.has_work(now)
    }

    /// A successor publishes a short epoch first, so that queries go on waiting and a row of losses leaves progress.
    pub(super) fn is_first_epoch(&self) -> bool {
        let end = self.published_until().0.saturating_add(self.settings.epoch_instructions);
        let is_new = self.patient_since.is_none() && self.tip.root().is_some();
        is_new && self.position.logged_until.0 <= end
    }

    pub(super) fn assign(&self, span: Span, chore: Chore, urgency: Urgency) -> Assignment {
        let (goal, budget) = (self.goal, self.settings.budget);
        let earned =
            goal.recorded_since(goal.span.start).saturating_mul(budget.bytes_per_recorded_byte);
        let bytes_max = earned.saturating_add(budget.spare_bytes);
        Assignment { goal, chore, span, bytes_max, urgency }
    }

    /// A task of another class takes over, but only between two epochs.
    fn is_shift_over(&mut self, now: Duration) -> bool {
        let (urgency, at, goal) = (self.urgency(), self.position.logged_until, self.goal);
        let is_near = self.backlog().len() < 2 * self.settings.epoch_instructions;
        self.shift.as_mut().is_none_or(|shift| match shift.urgency {
            Urgency::Background if goal.is_awaited => {
                !is_near || at >= *shift.serves_until.get_or_insert(goal.span.end)
            }
            Urgency::Slight if urgency != Urgency::Slight => true,
            _ => now >= shift.began_at + SHIFT_LASTS,
        })
    }

    fn urgency(&self) -> Urgency {
        self.settings.urgency_of(self.backlog(), self.goal.is_awaited)
    }

    pub(super) fn backlog(&self) -> Span {
        Span { start: self.published_until(), end: self.goal.span.end }
    }

    fn note_call(&mut self, now: Duration) {
        self.shift.iter_mut().for_each(|shift| shift.active_at = now);
    }

    pub(super) fn published_until(&self) -> InstructionCount {
        self.tip.root().map_or(self.goal.span.start, |root| root.span.end)
    }

    /// A merge that found its inputs deleted would take the graph to be damaged.
    fn kept_from(&self) -> InstructionCount {
        self.merging.iter().map(|span| span.start).fold(self.goal.kept_from, Ord::min)
    }

    fn has_work(&self, now: Duration) -> bool {
        self.wants_tidying() || self.next_epoch(0, now).is_some()
    }

    fn wants_tidying(&self) -> bool {
        self.wants_report
            || self.merges.iter().any(|merge| !merge.is_handed_over)
            || (self.kept_from() > self.expired_until && self.tip.root().is_some())
    }

    fn next_epoch(&self, idle_cores: u32, now: Duration) -> Option<Step> {
        let (Position { logged_until: at, holds_epoch, .. }, goal) = (self.position, &self.goal);
        if self.wants_wave() {
            return holds_epoch.then_some(Step::Flush);
        }
        let left = goal.span.end.0.saturating_sub(at.0);
        let epoch = self.settings.epoch_instructions;
        let is_overdue = self.backlog().len() < epoch / TRIFLE_DIVISOR
            || self.patient_since.is_none_or(|since| now >= since + PATIENCE);
        let is_wanted = goal.is_awaited || goal.is_last || is_overdue;
        // Whoever waits for the end of a long backlog gains nothing by an early flush.
        let is_near = left < NEAR_EPOCHS * epoch;
        let is_first = self.is_first_epoch();
        let is_urgent = is_first || is_near && (goal.is_awaited || is_overdue);
        if holds_epoch && (is_wanted && left == 0 || is_urgent) {
            return Some(Step::Flush);
        }
        let len = match left < 2 * epoch {
            _ if is_first => left.min(epoch),
            true => left,
            false => (left / 2).min(CATCHING_UP_FACTOR * epoch),
        };
        let is_due = is_wanted || left >= epoch / UNASKED_DIVISOR;
        (is_due && len > 0).then(|| self.log_step(len, is_near && goal.is_awaited, idle_cores))
    }

    /// For up to `len` instructions.
    fn log_step(&self, mut len: u64, is_awaited: bool, idle_cores: u32) -> Step {
        let (Position { logged_until, seconds_per_instruction, .. }, epoch) =
            (self.position, self.settings.epoch_instructions);
        let time = if is_awaited { PIECE_TIME_AWAITED } else { PIECE_TIME_UNASKED };
        let each = seconds_per_instruction.unwrap_or(USUAL_SECONDS_PER_INSTRUCTION);
        let piece = ((time.as_secs_f64() / each) as u64).max(epoch / TRIFLE_DIVISOR).max(1);
        let pieces = len.div_ceil(piece).min(PIECES_MAX.min(idle_cores.saturating_add(1)).into());
        if is_awaited {
            // The queries that have waited longest need only the start, and the later steps can begin on that.
            let most = pieces.saturating_mul(piece.max(epoch / UNASKED_DIVISOR));
            len = len.div_ceil(len.div_ceil(most));
        }
        let until = InstructionCount(logged_until.0 + len);
        Step::Log { length: self.goal.length, until, pieces: pieces as u32 }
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
        let position = Position { logged_until: GOAL.span.end, ..Position::default() };
        assert_eq!(course.next_step(position, 0, SHIFT_LASTS), Some(Step::End));
        course.end_shift();
        assert!(course.begin_shift(SHIFT_LASTS).is_some());
    }

    #[test]
    fn a_shift_that_leaves_a_segment_with_no_index_has_a_successor() {
        for unindexed in [0, 1] {
            let mut course = in_background_shift();
            course.aim(Goal { span: Span::new(0, 0), ..GOAL }, Duration::ZERO);
            let (tip, root, needless, withholds_objects, cpu_time, serial_time) =
                Default::default();
            let report =
                Report { tip, root, unindexed, needless, withholds_objects, cpu_time, serial_time };
            course.note_report(report, Duration::ZERO);
            course.end_shift();
            assert_eq!(course.begin_shift(Duration::ZERO).is_some(), unindexed > 0);
        }
    }

    #[test]
    fn logging_is_cut_into_pieces_only_if_it_is_slow_and_awaited_and_cores_are_idle() {
        for (seconds, is_awaited, idle_cores, expected) in
            [(0.5, true, 7, 1), (2.0, false, 7, 1), (2.0, true, 7, 3), (2.0, true, 1, 2)]
        {
            let mut course = in_background_shift();
            course.aim(Goal { is_awaited, ..GOAL }, Duration::ZERO);
            let seconds_per_instruction = Some(seconds / EPOCH as f64);
            let position = Position { seconds_per_instruction, ..Position::default() };
            let step = course.next_step(position, idle_cores, Duration::ZERO);
            assert!(
                matches!(step, Some(Step::Log { pieces, .. }) if pieces == expected),
                "{step:?}"
            );
        }
    }

    #[test]
    fn waves_that_never_catch_up_let_waiting_queries_go_first_every_few_minutes() {
        let goal = Goal { span: Span::new(0, 1000 * EPOCH), is_awaited: true, ..GOAL };
        let mut course = Course::new(Tip::default(), goal, in_background_shift().settings);
        course.note_cores(8);
        let is_senior = |minute: u64| {
            let wave = course.begin_wave(Duration::from_secs(60 * minute)).unwrap();
            course.end_wave();
            wave.urgency == Urgency::Senior
        };
        let expected = [true, true, true, true, false];
        assert_eq!(Vec::from_iter((0..10).map(is_senior)), expected.repeat(2));
    }

    #[test]
    fn three_seconds_at_the_designs_rate_are_logged_at_once_though_nobody_asks() {
        let (mut course, now) = (in_background_shift(), Duration::ZERO);
        course.aim(Goal { span: Span::new(0, 0), ..GOAL }, now);
        course.aim(Goal { span: Span::new(0, EPOCH * 3 / 4), ..GOAL }, now);
        assert!(matches!(course.next_step(Position::default(), 0, now), Some(Step::Log { .. })));
    }
}
