//! The plan of a link: a table of its stages, and then the steps that index the segments and publish the graph.

mod resuming;
pub(crate) mod saved;
mod saving;
mod tasks;

use std::{ops::Range, sync::Arc};

use contrail_graph::link::FinishStep;
use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Event, Failure, Lost, NodeId, Output, Plan, PlanContext,
    PlanReport, Savepoint, Stored, SummaryUse, TaskError, TaskId, TaskResult,
};

pub(crate) use self::tasks::execute;
use self::{
    resuming::{Inheritance, SavedLink},
    saving::Saving,
};
pub use self::{saved::SAVED_FOLDER, saving::LINK_SAVES, tasks::LinkOutcome};
use crate::{
    Job, Method, Stage, Work,
    savepoint::SavedState,
    slot::Slot,
    table::Table,
    tuning::{LINK_FORECAST_MARGIN, LINK_SAMPLE_DIVISOR},
};

#[derive(Debug)]
pub(crate) struct LinkPlan {
    table: Table,
    /// Why linking has been given up. Its only final step is then to say so.
    verdict: Option<String>,
    /// The bytes and the instructions of the pruned epochs.
    pruned: [u64; 2],
    saving: Saving,
    inheritance: Inheritance,
}

impl LinkPlan {
    pub(crate) fn new(job: Arc<Job>) -> LinkPlan {
        let (verdict, pruned, saving, inheritance) = Default::default();
        LinkPlan { table: blank_table(job), verdict, pruned, saving, inheritance }
    }

    /// Gives up linking as soon as the pruned epochs show that the graph will not fit.
    fn weigh_graph(&mut self, span: Span, context: &mut PlanContext) {
        let table = &self.table;
        let Method::Link { bytes_max, .. } = table.job.method else { return };
        let stage = table
            .stages
            .iter()
            .position(|&stage| stage == Stage::DropDead)
            .expect("every link prunes");
        let bytes = table
            .output(&table.cells[table.cells_in(span).start], stage)
            .map_or(0, |pruned| pruned.len());
        self.pruned =
            [self.pruned[0].saturating_add(bytes), self.pruned[1].saturating_add(span.len())];
        let ([bytes, instructions], run) = (self.pruned, table.span.len());
        // An epoch that is made again is counted again, so only the ratio is true.
        let forecast = (bytes as f64 / instructions as f64 * run as f64) as u64;
        let is_sure = bytes.min(forecast) > bytes_max;
        let is_likely = instructions >= run / LINK_SAMPLE_DIVISOR
            && forecast / LINK_FORECAST_MARGIN > bytes_max;
        if is_sure || is_likely {
            let [forecast, budget] = [forecast, bytes_max].map(|bytes| bytes >> 20);
            self.give_up(
                format!("linking would take about {forecast} MiB, and may take {budget} MiB"),
                context,
            );
        }
    }

    /// Replaces all the work of linking by one task that stores the reason.
    fn give_up(&mut self, reason: String, context: &mut PlanContext) {
        self.withdraw_all(context);
        context.log(Event::PlanDecided { what: format!("the link is given up: {reason}") });
        context.start_over();
        context.set_summary_use(SummaryUse::None);
        self.table.cells.clear();
        self.table.batches.iter_mut().for_each(Vec::clear);
        (self.table.finals, self.verdict) = (vec![Slot::default()], Some(reason));
    }
}

impl Plan for LinkPlan {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        let needs = self.table.refresh(context);
        self.start_copies(context);
        self.table.start_stages(&needs, true, context);
        let work_of = |table: &Table, index, notes: &[Blob]| match &self.verdict {
            Some(reason) => Some(Work::GiveUp { reason: reason.clone() }),
            None => finishing_work(table, index, notes),
        };
        self.table.start_finals(work_of, context);
    }

    /// A link writes no text.
    fn task_emitted(&mut self, _: TaskId, _: Output, _: &mut PlanContext) {}

    fn task_done(
        &mut self,
        task: TaskId,
        result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure> {
        if let Some(files) = self.saving.copies.remove(&task) {
            self.take_copies(&files, &result.outputs);
        } else if let Some((Stage::DropDead, span)) = self.table.finish(task, result, context)? {
            self.weigh_graph(span, context);
        }
        Ok(())
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        if self.saving.copies.remove(&task).is_none() {
            self.table.forget_task(task, context);
        }
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        self.table.lose_files(lost, context);
    }

    fn answer(&self) -> AnswerParts {
        AnswerParts {
            parts: Vec::new(),
            bytes: self.table.finals.last().is_some_and(|slot| slot.is_done).then_some(0),
        }
    }

    fn deliver(&mut self, _: &mut PlanContext) {}

    fn tasks(&self) -> Vec<TaskId> {
        self.table.tasks.keys().chain(self.saving.copies.keys()).copied().collect()
    }

    fn files(&self) -> Vec<Stored> {
        self.table.files().collect()
    }

    fn demand(&self) -> Demand {
        Demand { epochs: self.table.cells.len(), ..Demand::default() }
    }

    fn report(&self, epochs: &mut Vec<EpochView>, _: &PlanContext) -> PlanReport {
        self.table.report(epochs)
    }

    /// It leaves out the first stages, as far as it would not fit in a message otherwise.
    fn savepoint(&mut self, is_due: bool, _: &mut PlanContext) -> Option<Savepoint> {
        let mut first_stages =
            (0..self.table.stages.len()).filter(|_| is_due && self.verdict.is_none());
        first_stages.find_map(|first| self.saved_from_stage(first).to_savepoint())
    }

    /// A new link may be meant to replace the last one's damaged graph, so it inherits nothing.
    fn resume(&mut self, savepoint: &Savepoint, context: &mut PlanContext) -> bool {
        context.was_admitted_earlier()
            && SavedLink::of(savepoint).is_some_and(|saved| self.inherit(saved, context))
    }

    fn task_failed(&mut self, task: TaskId, error: &TaskError, context: &mut PlanContext) -> bool {
        let has_missed_object = matches!(error, TaskError::Failed(Failure::Graph(_)))
            && self.table.tasks.contains_key(&task);
        self.task_lost(task, context);
        has_missed_object && self.renounce_inheritance(context)
    }

    fn worker_lost(&mut self, worker: NodeId, context: &mut PlanContext) -> bool {
        let had_work = self.table.has_work_at(worker, context);
        self.raise_losses(self.saving.losses + u32::from(had_work), context);
        had_work
    }

    fn cuts_within(&self, span: Span) -> Vec<InstructionCount> {
        self.table.cuts_within(span)
    }

    fn epochs_to_repeat(&self, span: Span) -> Vec<Span> {
        self.table.epochs_to_repeat(span).collect()
    }

    fn check_invariants(&self) {
        self.table.check_invariants();
    }
}

fn blank_table(job: Arc<Job>) -> Table {
    let final_steps = job.finish().steps();
    Table::new(job, final_steps)
}

/// `None` unless the step is needed, and all that it reads has been made.
fn finishing_work(table: &Table, index: usize, segment_notes: &[Blob]) -> Option<Work> {
    let finish = table.job.finish();
    let results = |steps: Range<usize>| {
        let slots = table.finals[steps].iter();
        slots.map(|slot| slot.blobs.first().filter(|_| slot.is_done)).collect::<Option<Vec<_>>>()
    };
    let (step, draft) = (finish.step(index), || results(0..1)?.pop().cloned());
    let inputs = match step {
        FinishStep::NameFamilies => segment_notes.to_vec(),
        FinishStep::SortEntries(_) if results(finish.buckets()).is_some() => return None,
        FinishStep::SortEntries(_) => vec![draft()?],
        FinishStep::WriteBucket(bucket) => {
            let shares = results(finish.sorts())?.into_iter().map(|bundle| bundle.item(bucket));
            [draft()?].into_iter().chain(shares).collect()
        }
        FinishStep::Publish => {
            [draft()?].into_iter().chain(results(finish.buckets())?.into_iter().cloned()).collect()
        }
    };
    Some(Work::Finish { step, inputs, saves: table.saves })
}
