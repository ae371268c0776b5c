//! One job's tasks: a table with a row for each epoch and a column for each stage, and after it the
//! final steps, which gather from all epochs.
//!
//! It works as `make` does. From the outputs that the client lacks it derives what is *needed*, and
//! starts each needed task whose inputs exist. A failure only erases entries of the table, so there
//! is no separate code for recovery.

mod delivery;
mod dividing;
mod finishing;
mod outcomes;
mod planning;
mod ranges;
mod resuming;
mod saving;
mod scouts;
mod shards;
mod sweeps;
mod visits;

use std::{collections::BTreeMap, sync::Arc};

use contrail_machine::{InstructionCount, Span};

use self::{delivery::Delivery, shards::Batch};
use super::{
    verdicts::{Appetite, Attempt},
    workers::Workers,
};
use crate::{
    Blob, Job, JobId, Method, NodeId, Stage, Stored, TaskId, choice::Hops, stage::Direction,
    tuning::CELLS_PLANNED_PER_TICK,
};

#[derive(Debug)]
pub(super) struct Dataflow {
    id: JobId,
    job: Arc<Job>,
    stages: &'static [Stage],
    /// For each stage, a bit for each whose output it reads.
    inputs: Vec<planning::Needs>,
    /// The part of the run that can still matter. The first and last cells may stick out of it.
    span: Span,
    /// In the order of the run, with no gaps. Their boundaries are the cuts that every later
    /// replay must keep.
    cells: Vec<Cell>,
    /// The epochs over which a pass did not fit, each with how often that has happened there.
    divided: Vec<(Span, usize)>,
    /// Some task has fitted no worker's memory.
    takes_epochs_singly: bool,
    /// For each serial stage, what it handed on at some of those cuts.
    carried: Vec<BTreeMap<InstructionCount, Blob>>,
    /// For each sharded stage, its batches so far, in the order of its scans and with no gaps.
    batches: Vec<Vec<Batch>>,
    /// The merge; or the parts of a linked query; or the steps that index and publish a graph.
    finals: Vec<Slot>,
    ranges: ranges::Ranges,
    /// Why linking has been given up. Its only final step is then to say so.
    verdict: Option<String>,
    /// The bytes and the instructions of the pruned epochs, while linking.
    pruned: [u64; 2],
    tasks: BTreeMap<TaskId, Target>,
    /// The spans whose summaries are needed, the soonest first.
    pub(super) wants: Vec<(Span, Direction)>,
    /// The job has not been admitted yet, and so may have only one task at a time.
    pub(super) is_on_trial: bool,
    delivery: Delivery,
    saving: saving::Saving,
    inheritance: resuming::Inheritance,
    /// `None` unless the query has scouts.
    expedition: Option<scouts::Expedition>,
    /// `None` unless the query streams blocks. It then has no stages and no final steps.
    sweeps: Option<sweeps::Sweeps>,
    /// What the hops of its pass over summaries have cost.
    pub(super) hops: Hops,
    /// The files that each task is copying to the store.
    copies: BTreeMap<TaskId, Vec<Stored>>,
    /// For each stage and then for the final steps, what is known of the memory that a task needs.
    appetites: Vec<Appetite>,
    /// For the work of a stage at a cut and a shard, or a final step: its failures, and how often a
    /// file was missing.
    failures: BTreeMap<(usize, u64, usize), (Vec<Attempt>, usize)>,
}

/// An epoch, or a part of the run that has not been divided yet.
#[derive(Debug)]
struct Cell {
    span: Span,
    summary: Option<Stored>,
    /// The hash of the summary to which the outputs belong. Vertex numbers mean nothing in another.
    made_from: Option<u128>,
    /// One for each stage.
    slots: Vec<Slot>,
    /// The client has its rows.
    is_delivered: bool,
}

/// The output of one stage at one epoch, or of a final step.
#[derive(Clone, Debug, Default)]
struct Slot {
    task: Option<TaskId>,
    /// Usually one blob, or the parts of a text.
    blobs: Vec<Blob>,
    /// How much of the text each part stands for.
    text_lengths: Vec<u64>,
    is_done: bool,
}

/// Which slots a task fills.
#[derive(Clone, Copy, Debug)]
enum Target {
    Stage(usize, Span),
    /// One shard of a sharded stage's batch.
    Shard(usize, Span, usize),
    Final(usize),
    /// None: it copies files to the store.
    Copies,
    /// None: it is a scout, or crosses what scouts have made.
    Scouting,
    /// None: it is a task of a pass over blocks.
    Sweeps(sweeps::Role),
}

impl Dataflow {
    pub(super) fn new(id: JobId, job: Arc<Job>) -> Dataflow {
        Dataflow::with_stages(id, job.stages(), job)
    }

    /// A query has no table while it has only scouts, and its one final step is then theirs. Either way the answer
    /// begins again, and the client skips what it has.
    pub(super) fn set_table(&mut self, has_table: bool, workers: &mut Workers) {
        if has_table != self.stages.is_empty() {
            return;
        }
        let others = self.tasks.keys().copied().filter(|&task| !self.is_scout(task));
        for task in Vec::from_iter(others) {
            if self.owns(task) {
                self.withdraw(task, workers);
            }
        }
        let expedition = self.expedition.take();
        self.files().for_each(|file| workers.delete(&Blob::Stored(file)));
        let stages = if has_table { self.job.stages() } else { &[] };
        *self = Dataflow {
            tasks: std::mem::take(&mut self.tasks),
            is_on_trial: self.is_on_trial,
            delivery: self.delivery.begun_again(),
            expedition,
            ..Dataflow::with_stages(self.id, stages, self.job.clone())
        };
    }

    fn with_stages(id: JobId, stages: &'static [Stage], job: Arc<Job>) -> Dataflow {
        let span = job.span();
        let finals = match &job.method {
            Method::Forward if stages.is_empty() => 1,
            Method::Backward => 1,
            Method::Link { .. } => job.finish().steps(),
            _ => job.independent_tasks().unwrap_or(0),
        };
        let inputs_of = |&stage| job.inputs_of(stage).fold(0, |bits, input| bits | 1 << input);
        let whole = (!stages.is_empty() && !span.is_empty()).then(|| Cell::new(span, stages));
        Dataflow {
            id,
            inputs: stages.iter().map(inputs_of).collect(),
            ranges: ranges::Ranges::new(&job.method),
            job,
            stages,
            span,
            cells: Vec::from_iter(whole),
            divided: Vec::new(),
            takes_epochs_singly: false,
            carried: vec![BTreeMap::new(); stages.len()],
            batches: stages.iter().map(|_| Vec::new()).collect(),
            finals: vec![Slot::default(); finals],
            verdict: None,
            pruned: [0; 2],
            tasks: BTreeMap::new(),
            wants: Vec::new(),
            is_on_trial: false,
            delivery: Delivery::default(),
            saving: Default::default(),
            inheritance: Default::default(),
            expedition: None,
            sweeps: None,
            hops: Hops::default(),
            copies: BTreeMap::new(),
            appetites: vec![Appetite::default(); stages.len() + 1],
            failures: BTreeMap::new(),
        }
    }

    /// The cuts strictly inside `span` at which a summary must end, to be of use to this job.
    pub(super) fn cuts_within(&self, span: Span) -> impl Iterator<Item = InstructionCount> {
        let first = self.cells.partition_point(|cell| cell.span.start <= span.start).max(1);
        let starts = self.cells.iter().skip(first).map(|cell| cell.span.start);
        // A longer length of the run has events that are no part of this job's recording.
        let end = Some(self.job.layout.instructions).filter(|&end| span.start < end);
        starts.chain(end).take_while(move |&cut| cut < span.end)
    }

    /// Whether the job's pass in this direction has crossed `span`. `None` if it has no such pass.
    pub(super) fn has_crossed(&self, direction: Direction, span: Span) -> Option<bool> {
        if self.uses_blocks() {
            return (direction == self.job.sweep_direction()).then_some(false);
        }
        let is_pass = |stage: &Stage| stage.is_serial() && stage.direction() == direction;
        let stage = self.stages.iter().position(is_pass)?;
        let last = self.stages.len() - 1;
        Some(self.cells[self.cells_in(span)].iter().all(|cell| {
            let is_past = |slot: &Slot| slot.is_done;
            cell.is_delivered || cell.slots[stage..=last].iter().any(is_past)
        }))
    }

    pub(super) fn files(&self) -> impl Iterator<Item = Stored> {
        let carried = self.carried.iter().flat_map(BTreeMap::values);
        let blobs = self.slots().flat_map(|slot| &slot.blobs).chain(carried);
        let scouted = self.expedition.iter().flat_map(scouts::Expedition::blobs);
        let swept = self.sweeps.iter().flat_map(sweeps::Sweeps::files);
        blobs.chain(scouted).filter_map(Blob::stored).chain(swept)
    }

    /// The part of the run that its one pass over summaries has yet to cross.
    pub(super) fn uncrossed_instructions(&self) -> u64 {
        self.span.len().saturating_sub(self.hops.instructions)
    }

    pub(super) fn has_work_at(&self, worker: NodeId, workers: &Workers) -> bool {
        let summaries = self.cells.iter().filter_map(|cell| cell.summary);
        summaries.chain(self.files()).any(|file| file.node == worker)
            || workers.assignments_at(worker).any(|one| one.job == self.id)
    }

    pub(super) fn has_outgrown_memory(&self) -> bool {
        self.appetites.iter().any(|appetite| appetite.bytes_min > 0)
    }

    /// Planning goes through every cell, and while it does no other job's pass moves on. So a long table
    /// is planned when its own tasks end, and otherwise only now and then.
    pub(super) fn ticks_between_plans(&self) -> u64 {
        1 + (self.cells.len() / CELLS_PLANNED_PER_TICK) as u64
    }

    pub(super) fn final_steps_left(&self) -> usize {
        self.finals.iter().filter(|slot| !slot.is_done).count()
    }

    pub(super) fn owns(&self, task: TaskId) -> bool {
        self.tasks.contains_key(&task)
    }

    pub(super) fn writes_rows(&self, task: TaskId) -> bool {
        let stage = self.tasks.get(&task).and_then(|target| self.stages.get(self.column(*target)));
        stage == Some(&Stage::Rows)
    }

    /// Withdraws every task. The workers delete the job's files when they hear that it is gone.
    pub(super) fn stop(&mut self, workers: &mut Workers) {
        while let Some(&task) = self.tasks.keys().next() {
            self.withdraw(task, workers);
        }
        self.wants.clear();
    }

    pub(super) fn check_invariants(&self, workers: &Workers) {
        assert!(self.cells.array_windows().all(|[one, next]| one.span.end == next.span.start));
        if let (Some(first), Some(last)) = (self.cells.first(), self.cells.last()) {
            assert!(Span { start: first.span.start, end: last.span.end }.includes(self.span));
        }
        assert!(self.tasks.keys().all(|task| workers.assignments.contains_key(task)));
        for earlier in self.tasks.keys().filter_map(|task| workers.assignments[task].awaits) {
            assert!(self.tasks.contains_key(&earlier), "a visit awaits one that is gone");
        }
        self.sweeps.iter().for_each(|sweeps| sweeps.check_invariants(|task| self.owns(task)));
        for slot in self.slots() {
            assert!(slot.task.is_none_or(|task| !slot.is_done && self.tasks.contains_key(&task)));
        }
    }

    fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots_with_columns().map(|(_, slot)| slot)
    }

    /// See [`Dataflow::column`].
    fn slots_with_columns(&self) -> impl Iterator<Item = (usize, &Slot)> {
        let shards = self.batches.iter().enumerate().flat_map(|(stage, batches)| {
            batches.iter().flat_map(|batch| &batch.shards).map(move |slot| (stage, slot))
        });
        let finals = self.finals.iter().map(|slot| (self.stages.len(), slot));
        self.cells.iter().flat_map(|cell| cell.slots.iter().enumerate()).chain(shards).chain(finals)
    }

    /// In the order of [`Dataflow::slots`].
    fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        let shards = self.batches.iter_mut().flatten().flat_map(|batch| &mut batch.shards);
        self.cells.iter_mut().flat_map(|cell| &mut cell.slots).chain(shards).chain(&mut self.finals)
    }

    /// The indexes of the cells that overlap `span`.
    fn cells_in(&self, span: Span) -> std::ops::Range<usize> {
        let first = self.cells.partition_point(|cell| cell.span.end <= span.start);
        first..self.cells.partition_point(|cell| cell.span.start < span.end).max(first)
    }

    /// What `stage` has made at the cell, or would make if it were worth running.
    fn output(&self, cell: &Cell, stage: usize) -> Option<Blob> {
        let slot = &cell.slots[stage];
        if slot.is_done {
            return Some(slot.blobs.first().cloned().unwrap_or(Blob::EMPTY));
        }
        self.is_skipped(cell, stage).then_some(Blob::EMPTY)
    }

    fn is_done(&self, cell: &Cell, stage: usize) -> bool {
        cell.slots[stage].is_done || self.is_skipped(cell, stage)
    }

    /// Whether the stage is known to make nothing at the cell.
    fn is_skipped(&self, cell: &Cell, index: usize) -> bool {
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

    fn slots_of(&mut self, target: Target) -> Vec<&mut Slot> {
        match target {
            Target::Copies | Target::Scouting | Target::Sweeps(_) => Vec::new(),
            Target::Final(index) => vec![&mut self.finals[index]],
            Target::Shard(stage, span, shard) => vec![&mut self.batch(stage, span).shards[shard]],
            Target::Stage(stage, span) => {
                let cells = self.cells_in(span);
                self.cells[cells].iter_mut().map(|cell| &mut cell.slots[stage]).collect()
            }
        }
    }

    fn withdraw(&mut self, task: TaskId, workers: &mut Workers) {
        workers.withdraw(task);
        self.forget_task(task, workers);
    }

    /// Erases whatever an unfinished task has put in its slots, and withdraws the visits that would wait for it.
    pub(super) fn forget_task(&mut self, task: TaskId, workers: &mut Workers) {
        let mut next = Some(task);
        while let Some(task) = next {
            let target = self.tasks.remove(&task).expect("it is this job's");
            self.copies.remove(&task);
            self.expedition.iter_mut().for_each(|expedition| expedition.forget(task));
            self.sweeps.iter_mut().for_each(|sweeps| sweeps.forget(task, workers));
            self.clear(target, workers);
            next = self.break_chain(task, target, workers);
        }
    }

    fn erase(&mut self, target: Target, workers: &mut Workers) {
        while let Some(task) = self.slots_of(target).iter().find_map(|slot| slot.task) {
            self.withdraw(task, workers);
        }
        self.clear(target, workers);
    }

    fn clear(&mut self, target: Target, workers: &mut Workers) {
        for slot in self.slots_of(target) {
            std::mem::take(slot).blobs.iter().for_each(|blob| workers.delete(blob));
        }
        self.note_erased(target);
        self.note_shard(target);
    }
}

impl Slot {
    fn has_begun(&self) -> bool {
        self.is_done || self.task.is_some()
    }
}

impl Cell {
    fn new(span: Span, stages: &[Stage]) -> Cell {
        let slots = vec![Slot::default(); stages.len()];
        Cell { span, summary: None, made_from: None, slots, is_delivered: false }
    }
}
