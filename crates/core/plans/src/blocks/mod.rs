//! The plan of a narrow query's pass over blocks.
//!
//! It has the furthest saved pass that the workers hold, and the intervals from there to the end of the pass. The last of
//! those is the part of the run that has not been cut yet. A loss only erases entries, and what is missing is started again.

mod delivery;
mod pace;
mod planning;
mod saving;
mod tasks;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use contrail_machine::Span;
use contrail_scheduler::{
    AnswerParts, Blob, Demand, Direction, EpochView, Event, Failure, Lost, NodeId, Output, Plan,
    PlanContext, PlanReport, Savepoint, Stored, TaskError, TaskId, TaskResult, Tick,
};
use serde::de::DeserializeOwned;

pub use self::tasks::{BlockInterval, PassPosition, SweepMemory};
use self::{
    pace::Pace,
    saving::{SavedPass, Saving},
    tasks::{MadeNote, SweptNote},
};
pub(crate) use self::{
    saving::SavedPasses,
    tasks::{assemble, save_pass},
};
use crate::{
    Job,
    slot::{self, Slot},
};

#[derive(Debug)]
pub(crate) struct BlocksPlan {
    job: Arc<Job>,
    direction: Direction,
    /// The part of the run that can still matter.
    span: Span,
    /// `None` stands for the beginning of the pass.
    base: Option<SavedPass>,
    /// In the order of the pass, with no gaps.
    intervals: VecDeque<Interval>,
    /// The whole answer going backward. Going forward, the rows that `base` has, if the client lacks them.
    assembly: Slot,
    saving: Saving,
    /// How much of the answer's text the client has.
    client_offset: u64,
    pace: Pace,
    /// The workers that have held the chain up, and until when they are left out.
    slow_workers: BTreeMap<NodeId, Tick>,
}

#[derive(Debug)]
struct Interval {
    span: Span,
    section: Slot,
    /// What leaves it. That depends only on the cut, so it outlasts the attempt that made it.
    frontier: Option<Blob>,
    attempt: Attempt,
    /// How often its sweep was taken from a slow worker.
    moves: u32,
}

/// What an interval's present sweep has emitted so far, apart from text.
#[derive(Debug, Default)]
struct Attempt {
    made: Option<MadeNote>,
    /// It was ordered without its frontier, and has not been supplied with it.
    lacks_frontier: bool,
    has_crossed: bool,
    findings: Option<Blob>,
    swept: Option<SweptNote>,
}

impl Plan for BlocksPlan {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        let is_ending =
            |plan: &BlocksPlan| plan.direction == Direction::Backward && plan.assembly.has_begun();
        if is_ending(self) {
            return;
        }
        self.choose_base(context);
        self.move_slow_sweeps(context);
        self.reopen_for_lost_frontiers(context);
        self.start_sweeps(context);
        self.supply_sweeps(context);
        self.start_assembly(context);
        if !is_ending(self) {
            self.start_saving(context);
        }
    }

    /// A sweep's outputs count as soon as they are made, since other sweeps may wait for them.
    fn task_emitted(&mut self, task: TaskId, output: Output, context: &mut PlanContext) {
        match (output, self.index_of(task)) {
            (Output::Result(blob), Some(index)) => self.take_result(index, blob),
            (Output::Carried { blob, is_empty }, Some(index)) => {
                let interval = &mut self.intervals[index];
                interval.attempt.has_crossed = true;
                // A task may be reading the earlier copy.
                match interval.frontier {
                    Some(_) => context.delete(&blob),
                    None => interval.frontier = Some(blob),
                }
                let rest = self.direction.beyond(interval.span, self.span);
                if is_empty && !rest.is_empty() && !rest.overlaps(self.job.seeds(self.direction)) {
                    self.end_sweeps_after(index, context);
                }
            }
            (text, Some(index)) => self.intervals[index].section.add_text(text),
            (text, None) if self.assembly.task == Some(task) => self.assembly.add_text(text),
            _ => {}
        }
    }

    fn task_done(
        &mut self,
        task: TaskId,
        result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure> {
        match self.index_of(task).map(|index| &mut self.intervals[index]) {
            Some(interval) if interval.attempt.swept.is_some() => interval.section.finish(),
            Some(interval) => {
                interval.section.task = None;
                return Err(Failure::Crashed("a sweep made the wrong outputs".into()));
            }
            None if self.assembly.task == Some(task) => self.assembly.finish(),
            None => self.finish_saving(result.outputs, context),
        }
        Ok(())
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        match self.index_of(task) {
            Some(index) => self.intervals[index].clear(context),
            None if self.assembly.task == Some(task) => self.assembly.clear(context),
            None => self.saving.running = None,
        }
    }

    /// A sweep that has found its interval too dense for its memory is not to blame. The next will be cut shorter.
    fn task_failed(&mut self, task: TaskId, error: &TaskError, context: &mut PlanContext) -> bool {
        let was_too_dense = self.index_of(task).is_some_and(|index| {
            let Interval { span, attempt, .. } = &self.intervals[index];
            attempt.made.is_some_and(|made| (1..span.len()).contains(&made.instructions))
        });
        self.task_lost(task, context);
        was_too_dense && *error == TaskError::OutOfMemory
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        let is_gone = |blob: &Blob| lost.includes(blob);
        // A worker that comes back still has its saved pass.
        self.saving
            .passes
            .0
            .retain(|_, pass| matches!(lost, Lost::Worker(_)) || !is_gone(&pass.blob));
        if self.assembly.contents().any(is_gone) {
            self.erase_assembly(context);
        }
        for index in 0..self.intervals.len() {
            let interval = &mut self.intervals[index];
            let has_lost_frontier = interval.frontier.take_if(|blob| is_gone(blob)).is_some();
            if interval.section.contents().chain(&interval.attempt.findings).any(is_gone) {
                self.erase_interval(index, context);
            }
            if has_lost_frontier {
                self.withdraw_if_unfed(index + 1, context);
            }
        }
    }

    fn answer(&self) -> AnswerParts {
        let swept = self.intervals.iter().map(|interval| &interval.section);
        match self.direction {
            Direction::Backward => slot::list_parts(0, [&self.assembly]),
            _ if self.lacks_rows_of_base() => {
                slot::list_parts(0, [&self.assembly].into_iter().chain(swept))
            }
            Direction::Forward => slot::list_parts(self.base_text_bytes(), swept),
        }
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        self.client_offset = context.bytes_taken();
        self.assembly.deliver(0, context);
        let mut offset = self.base_text_bytes();
        for Interval { section, .. } in &mut self.intervals {
            if !section.deliver(offset, context) {
                return;
            }
            offset = offset.saturating_add(section.text_bytes);
        }
    }

    fn tasks(&self) -> Vec<TaskId> {
        let sweeps = self.intervals.iter().filter_map(|interval| interval.section.task);
        sweeps
            .chain(self.assembly.task)
            .chain(self.saving.running.map(|running| running.task))
            .collect()
    }

    fn files(&self) -> Vec<Stored> {
        let of_intervals = self.intervals.iter().flat_map(|interval| {
            interval.section.contents().chain(&interval.frontier).chain(&interval.attempt.findings)
        });
        of_intervals
            .chain(self.assembly.contents())
            .chain(self.saving.blobs())
            .filter_map(Blob::stored)
            .collect()
    }

    fn demand(&self) -> Demand {
        let undone = self.intervals.iter().filter(|interval| !interval.section.is_done);
        let instructions_to_log = Some(undone.map(|interval| interval.span.len()).sum());
        Demand { cores: Some(self.pace.window()), instructions_to_log, ..Demand::default() }
    }

    fn report(&self, epochs: &mut Vec<EpochView>, context: &PlanContext) -> PlanReport {
        *epochs = self.views(context);
        let has_forward_pass = self.direction == Direction::Forward;
        PlanReport {
            has_forward_pass,
            has_backward_pass: !has_forward_pass,
            ..PlanReport::default()
        }
    }

    fn savepoint(&mut self, is_due: bool, context: &mut PlanContext) -> Option<Savepoint> {
        self.saving.savepoint(is_due, context)
    }

    fn resume(&mut self, savepoint: &Savepoint, _: &mut PlanContext) -> bool {
        self.saving.passes.inherit(savepoint, self.direction);
        false
    }

    fn check_invariants(&self) {
        let mut cut = self.base_cut();
        for Interval { span, section, .. } in &self.intervals {
            assert!(self.direction.entry(*span) == cut && !span.is_empty());
            assert!(section.task.is_none() || !section.is_done);
            cut = self.direction.exit(*span);
        }
        assert_eq!(cut, self.direction.exit(self.span));
    }
}

impl BlocksPlan {
    /// `inherited` are from earlier attempts.
    pub(crate) fn new(job: Arc<Job>, inherited: SavedPasses, context: &PlanContext) -> BlocksPlan {
        BlocksPlan {
            direction: job.sweep_direction(),
            span: job.span(),
            base: None,
            intervals: [Interval::new(job.span())].into(),
            assembly: Slot::default(),
            saving: Saving::new(inherited, context.now()),
            client_offset: context.bytes_taken(),
            pace: Pace::default(),
            slow_workers: BTreeMap::new(),
            job,
        }
    }

    /// No taint leaves the interval, and there are no seeds further on.
    fn end_sweeps_after(&mut self, index: usize, context: &mut PlanContext) {
        while self.intervals.len() > index + 1 {
            self.remove_interval(index + 1, context);
        }

        let last = self.intervals[index].span;
        match self.direction {
            Direction::Forward => self.span.end = last.end,
            Direction::Backward => self.span.start = last.start,
        }
        let remaining = self.span;
        context.log(Event::PassEnded { remaining });
    }

    /// For a sweep that may have been told of a frontier which is gone. It would wait in vain to fetch that.
    fn withdraw_if_unfed(&mut self, index: usize, context: &mut PlanContext) {
        let interval = self.intervals.get(index);
        if interval.is_some_and(|it| it.section.task.is_some() && !it.attempt.has_crossed) {
            self.erase_interval(index, context);
        }
    }

    fn remove_interval(&mut self, index: usize, context: &mut PlanContext) {
        self.erase_interval(index, context);
        let interval = self.intervals.remove(index).expect("it is listed");
        interval.frontier.inspect(|blob| context.delete(blob));
    }

    /// Leaves only its frontier.
    fn erase_interval(&mut self, index: usize, context: &mut PlanContext) {
        if let Some(task) = self.intervals[index].section.task {
            self.withdraw(task, context);
        }
        self.intervals[index].clear(context);
    }

    fn erase_assembly(&mut self, context: &mut PlanContext) {
        if let Some(task) = self.assembly.task {
            self.withdraw(task, context);
        }
        self.assembly.clear(context);
    }

    fn take_result(&mut self, index: usize, blob: Blob) {
        let Interval { attempt, .. } = &mut self.intervals[index];
        if !attempt.has_crossed {
            attempt.made = read_note(&blob).inspect(|made| self.pace.note_made(made));
        } else if attempt.findings.is_none() {
            attempt.findings = Some(blob);
        } else {
            attempt.swept = read_note(&blob);
            attempt
                .made
                .zip(attempt.swept)
                .inspect(|(made, swept)| self.pace.note_swept(made, swept));
        }
    }

    fn index_of(&self, task: TaskId) -> Option<usize> {
        self.intervals.iter().position(|interval| interval.section.task == Some(task))
    }

    /// What enters the interval, if that is at hand.
    fn frontier_into(&self, index: usize) -> Option<Blob> {
        match index.checked_sub(1) {
            Some(before) => self.intervals[before].frontier.clone(),
            None => Some(self.base.as_ref().map_or(Blob::EMPTY, SavedPass::frontier)),
        }
    }

    /// Those of the base and of the first intervals.
    fn findings(&self, count: usize) -> Vec<Blob> {
        let own = self.intervals.range(..count).filter_map(|it| it.attempt.findings.clone());
        let all = self.base.iter().map(SavedPass::findings).chain(own);
        all.filter(|findings| !findings.is_empty()).collect()
    }
}

impl Interval {
    fn new(span: Span) -> Interval {
        let (section, frontier, attempt, moves) = Default::default();
        Interval { span, section, frontier, attempt, moves }
    }

    fn clear(&mut self, context: &mut PlanContext) {
        self.section.clear(context);
        std::mem::take(&mut self.attempt).findings.inspect(|blob| context.delete(blob));
    }
}

fn read_note<T: DeserializeOwned>(blob: &Blob) -> Option<T> {
    let Blob::Inline(bytes) = blob else { return None };
    postcard::from_bytes(bytes).ok()
}
