//! A replay that a peer has asked for, and how it follows and shortens one that is under way.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use contrail_machine::{InstructionCount, Span};

use crate::{Series, TaskId, room::Weight};

/// Replay an epoch, or a part of one, and seal it.
#[derive(Debug)]
pub struct Build {
    pub id: TaskId,
    pub series: Series,
    /// As first asked for. The end that counts is the control's.
    pub span: Span,
    pub control: Arc<BuildControl>,
}

/// Shared between a replay and its peer, which may bring the end forward at any time, to give the
/// rest to an idle core. The end never falls below what the replay has claimed, so both agree on
/// what was sealed.
#[derive(Debug)]
pub struct BuildControl(Mutex<Course>);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Course {
    pub(crate) span: Span,
    /// `None` until a checkpoint is restored, and before the span while it replays plainly.
    pub(crate) reached: Option<InstructionCount>,
    claimed: InstructionCount,
    pub(crate) is_abandoned: bool,
    pub(crate) is_suspended: bool,
    /// What its graph will add to the time that any sealing takes.
    pub(crate) debt: Duration,
    pub(crate) is_sealing: bool,
    pub(crate) awaits_store: bool,
    /// The summaries that it has made so far.
    pub(crate) sealed: Weight,
}

impl BuildControl {
    pub fn new(span: Span) -> BuildControl {
        BuildControl(Mutex::new(Course {
            span,
            reached: None,
            claimed: span.start,
            is_abandoned: false,
            is_suspended: false,
            debt: Duration::ZERO,
            is_sealing: false,
            awaits_store: false,
            sealed: Weight::default(),
        }))
    }

    pub fn is_abandoned(&self) -> bool {
        self.lock().is_abandoned
    }

    /// Its core has gone to a more urgent replay. It should wait until that is no longer so, or
    /// until it is abandoned. If it cannot keep its memory so long, it may cut itself short.
    pub fn is_suspended(&self) -> bool {
        self.lock().is_suspended
    }

    pub fn suspend(&self) {
        self.lock().is_suspended = true;
    }

    pub fn resume(&self) {
        self.lock().is_suspended = false;
    }

    pub fn span(&self) -> Span {
        self.lock().span
    }

    /// Asks to run from `now` to `until`, and gives the point at which to stop and ask again.
    pub fn claim(&self, now: InstructionCount, until: InstructionCount) -> InstructionCount {
        let mut course = self.lock();
        let stop = until.min(course.span.end);
        course.is_sealing = false;
        (course.reached, course.claimed) = (Some(now), course.claimed.max(stop));
        stop
    }

    /// Says how far the replay has come, and asks whether that is its end.
    pub fn ends_at(&self, now: InstructionCount) -> bool {
        let mut course = self.lock();
        course.reached = Some(now);
        now == course.span.end
    }

    /// Whether it has been let run to its end. It may have stopped short, but cannot be cut there.
    pub fn is_all_claimed(&self) -> bool {
        let course = self.lock();
        course.claimed == course.span.end
    }

    /// Says how long its graph so far will take to seal, and whether that begins now. It may begin
    /// before the end, if the graph has filled its memory.
    pub fn owe(&self, debt: Duration, is_sealing: bool) {
        let mut course = self.lock();
        (course.debt, course.is_sealing) = (debt, is_sealing);
    }

    /// Says whether it stands still for want of events that the store has yet to send.
    pub fn await_store(&self, is_waiting: bool) {
        self.lock().awaits_store = is_waiting;
    }

    /// Tells of a summary that has been made, so that the size of the rest can be foreseen.
    pub fn count_sealed(&self, span: Span, bytes: u64) {
        let mut course = self.lock();
        course.sealed = course.sealed + Weight { instructions: span.len(), bytes };
    }

    pub(crate) fn course(&self) -> Course {
        *self.lock()
    }

    /// Ends the replay as near to `at` as it still can, or abandons it if that leaves nothing.
    /// Returns the instructions that it will no longer cover.
    pub fn cut(&self, at: InstructionCount) -> Span {
        let mut course = self.lock();
        let rest = Span { start: at.clamp(course.claimed, course.span.end), end: course.span.end };
        if rest == course.span {
            course.is_abandoned = true;
        } else {
            course.span.end = rest.start;
        }
        rest
    }

    pub(crate) fn abandon(&self) {
        self.lock().is_abandoned = true;
    }

    fn lock(&self) -> MutexGuard<'_, Course> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Course {
    /// What it has yet to log.
    pub(crate) fn rest(&self) -> Span {
        let Span { start, end } = self.span;
        Span { start: self.reached.unwrap_or(start).clamp(start, end), end }
    }
}
