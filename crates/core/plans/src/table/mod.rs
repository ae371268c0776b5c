//! The tasks of a pass over summaries, or that prepare a link's epochs: a table with a row for each epoch and a column for each stage, and after it the
//! final steps, which gather from all epochs.
//!
//! It works as `make` does. From the outputs that the client lacks it derives what is *needed*, and
//! starts each needed task whose inputs exist. A failure only erases entries of the table, so there
//! is no separate code for recovery.

mod outcomes;
mod planning;
mod visits;

use std::{collections::BTreeMap, sync::Arc};

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    Blob, Direction, EpochView, NodeId, PlanContext, PlanReport, Stored, TaskId,
};

use crate::{Job, Method, Stage, slot::Slot};

#[derive(Debug)]
pub(crate) struct Table {
    pub(crate) job: Arc<Job>,
    pub(crate) stages: &'static [Stage],
    /// For each stage, a bit for each whose output it reads.
    inputs: Vec<planning::Needs>,
    /// The part of the run that can still matter. The first and last cells may stick out of it.
    pub(crate) span: Span,
    /// In the order of the run, with no gaps. Their boundaries are the cuts that every later
    /// replay must keep.
    pub(crate) cells: Vec<Cell>,
    /// Some task has fitted no worker's memory.
    pub(crate) takes_epochs_singly: bool,
    /// For each serial stage, what it handed on at some of those cuts.
    pub(crate) carried: Vec<BTreeMap<InstructionCount, Blob>>,
    /// The merge, if there is one.
    pub(crate) finals: Vec<Slot>,
    /// The cuts in this span are kept even if nothing in the table rests on them.
    pub(crate) pinned: Option<Span>,
    pub(crate) tasks: BTreeMap<TaskId, Target>,
}

/// An epoch, or a part of the run that has not been divided yet.
#[derive(Debug)]
pub(crate) struct Cell {
    pub(crate) span: Span,
    pub(crate) summary: Option<Stored>,
    /// The hash of the summary to which the outputs belong. Vertex numbers mean nothing in another.
    pub(crate) made_from: Option<u128>,
    /// One for each stage.
    pub(crate) slots: Vec<Slot>,
    /// The client has its rows.
    pub(crate) is_delivered: bool,
}

/// Which slots a task fills.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Target {
    Stage(usize, Span),
    Final(usize),
}

impl Table {
    pub(crate) fn new(job: Arc<Job>, final_steps: usize) -> Table {
        let (stages, span) = (job.stages(), job.span());
        let inputs_of = |&stage| job.inputs_of(stage).fold(0, |bits, input| bits | 1 << input);
        Table {
            inputs: stages.iter().map(inputs_of).collect(),
            job,
            stages,
            span,
            cells: Vec::from_iter((!span.is_empty()).then(|| Cell::new(span, stages))),
            takes_epochs_singly: false,
            carried: vec![BTreeMap::new(); stages.len()],
            finals: vec![Slot::default(); final_steps],
            pinned: None,
            tasks: BTreeMap::new(),
        }
    }

    pub(crate) fn cuts_within(&self, span: Span) -> Vec<InstructionCount> {
        let first = self.cells.partition_point(|cell| cell.span.start <= span.start).max(1);
        let starts = self.cells.iter().skip(first).map(|cell| cell.span.start);
        starts.take_while(|&cut| cut < span.end).collect()
    }

    /// Marks the epochs that each pass has yet to cross.
    pub(crate) fn report(&self, epochs: &mut [EpochView]) -> PlanReport {
        let [backward, forward] = [Direction::Backward, Direction::Forward].map(|direction| {
            self.stages.iter().position(|stage| stage.is_serial() && stage.direction() == direction)
        });
        for epoch in epochs {
            let cells = &self.cells[self.cells_in(epoch.span)];
            let has_crossed = |stage: usize| {
                cells.iter().all(|cell| {
                    cell.is_delivered || cell.slots[stage..].iter().any(|slot| slot.is_done)
                })
            };
            (epoch.backward, epoch.forward) =
                (backward.is_none_or(has_crossed), forward.is_none_or(has_crossed));
        }
        PlanReport {
            has_backward_pass: backward.is_some(),
            has_forward_pass: forward.is_some(),
            ..PlanReport::default()
        }
    }

    pub(crate) fn files(&self) -> impl Iterator<Item = Stored> {
        let carried = self.carried.iter().flat_map(BTreeMap::values);
        self.slots().flat_map(Slot::contents).chain(carried).filter_map(Blob::stored)
    }

    pub(crate) fn has_work_at(&self, worker: NodeId, context: &PlanContext) -> bool {
        let summaries = self.cells.iter().filter_map(|cell| cell.summary);
        summaries.chain(self.files()).any(|file| file.node == worker)
            || context.tasks_at(worker) > 0
    }

    pub(crate) fn check_invariants(&self) {
        assert!(self.cells.array_windows().all(|[one, next]| one.span.end == next.span.start));
        if let (Some(first), Some(last)) = (self.cells.first(), self.cells.last()) {
            assert!(Span { start: first.span.start, end: last.span.end }.includes(self.span));
        }
        for slot in self.slots() {
            assert!(slot.task.is_none_or(|task| !slot.is_done && self.tasks.contains_key(&task)));
        }
    }

    fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.cells.iter().flat_map(|cell| &cell.slots).chain(&self.finals)
    }

    /// The indexes of the cells that overlap `span`.
    pub(crate) fn cells_in(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.cells.partition_point(|cell| cell.span.end <= span.start);
        first..self.cells.partition_point(|cell| cell.span.start < span.end).max(first)
    }

    /// What `stage` has made at the cell, or would make if it were worth running.
    pub(crate) fn output(&self, cell: &Cell, stage: usize) -> Option<Blob> {
        let slot = &cell.slots[stage];
        if slot.is_done {
            return Some(slot.blobs.first().cloned().unwrap_or(Blob::EMPTY));
        }
        self.is_skipped(cell, stage).then_some(Blob::EMPTY)
    }

    pub(crate) fn is_done(&self, cell: &Cell, stage: usize) -> bool {
        cell.slots[stage].is_done || self.is_skipped(cell, stage)
    }

    /// Whether the stage is known to make nothing at the cell.
    pub(crate) fn is_skipped(&self, cell: &Cell, index: usize) -> bool {
        let (job, stage) = (&self.job, self.stages[index]);
        let has_seeds = || cell.span.overlaps(job.seeds(stage.direction()));
        let may_have_arrivals = || {
            let carried = &cell.slots[index - 1];
            !carried.is_done || !carried.blobs.iter().all(Blob::is_empty)
        };
        match stage {
            Stage::Launch(_) => !has_seeds(),
            Stage::Sources => !job.may_find_sources(cell.span, may_have_arrivals()),
            Stage::Rows if job.method != Method::Trail => {
                !cell.span.overlaps(job.sinks) || !(may_have_arrivals() || has_seeds())
            }
            _ => false,
        }
    }

    pub(crate) fn slots_of(&mut self, target: Target) -> Vec<&mut Slot> {
        match target {
            Target::Final(index) => vec![&mut self.finals[index]],
            Target::Stage(stage, span) => {
                let cells = self.cells_in(span);
                self.cells[cells].iter_mut().map(|cell| &mut cell.slots[stage]).collect()
            }
        }
    }

    fn withdraw(&mut self, task: TaskId, context: &mut PlanContext) {
        context.withdraw(task);
        self.forget_task(task, context);
    }

    /// Erases whatever an unfinished task has put in its slots, and withdraws the visits that would wait for it.
    pub(crate) fn forget_task(&mut self, task: TaskId, context: &mut PlanContext) {
        let mut next = Some(task);
        while let Some(task) = next {
            let target = self.tasks.remove(&task).expect("it is this job's");
            self.clear(target, context);
            next = self.break_chain(task, target, context);
        }
    }

    pub(crate) fn erase(&mut self, target: Target, context: &mut PlanContext) {
        while let Some(task) = self.slots_of(target).iter().find_map(|slot| slot.task) {
            self.withdraw(task, context);
        }
        self.clear(target, context);
    }

    fn clear(&mut self, target: Target, context: &mut PlanContext) {
        for slot in self.slots_of(target) {
            slot.clear(context);
        }
    }
}

impl Cell {
    pub(crate) fn new(span: Span, stages: &[Stage]) -> Cell {
        let slots = vec![Slot::default(); stages.len()];
        Cell { span, summary: None, made_from: None, slots, is_delivered: false }
    }
}
