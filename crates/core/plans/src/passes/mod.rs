//! The plan of a query's own passes over summaries.
//!
//! Going forward, the answer is the rows of each epoch in turn. Going backward, one merge writes all of it.

mod tasks;

use std::sync::Arc;

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Failure, Lost, NodeId, Output, Plan, PlanContext,
    PlanReport, Resource, Stored, TaskId, TaskResult,
};

pub(crate) use self::tasks::{execute_stage, pass_context};
use crate::{
    Job, Method, Work,
    query::Hops,
    slot::{self, Slot},
    table::{Table, Target},
};

#[derive(Debug)]
pub(crate) struct PassesPlan {
    table: Table,
    /// Where the rows of the delivered epochs end.
    offset: u64,
    pub(crate) hops: Hops,
}

impl PassesPlan {
    pub(crate) fn new(job: Arc<Job>) -> PassesPlan {
        let merges = usize::from(job.method == Method::Backward);
        PassesPlan { table: Table::new(job, merges), offset: 0, hops: Hops::default() }
    }

    /// The part of the run that its one pass has yet to cross.
    pub(crate) fn uncrossed_instructions(&self) -> u64 {
        self.table.span.len().saturating_sub(self.hops.instructions)
    }

    /// The index of the stage that writes rows, unless a merge does.
    fn rows_stage(&self) -> Option<usize> {
        self.table.finals.is_empty().then(|| self.table.stages.len() - 1)
    }

    /// The slots with the rest of the answer.
    fn sections(&self) -> impl Iterator<Item = &Slot> {
        let rows = self.rows_stage().into_iter().flat_map(move |stage| {
            let cells = self.table.cells.iter().filter(|cell| !cell.is_delivered);
            cells
                .filter(move |cell| {
                    cell.slots[stage].is_done || !self.table.is_skipped(cell, stage)
                })
                .map(move |cell| &cell.slots[stage])
        });
        rows.chain(&self.table.finals)
    }

    /// A cell with no rows may be skipped only until it is delivered. Here that is made final.
    fn skip_empty_sections(&mut self) {
        let (Some(rows), table) = (self.rows_stage(), &mut self.table) else { return };
        for index in 0..table.cells.len() {
            let cell = &table.cells[index];
            if cell.slots[rows].task.is_none() && table.is_skipped(cell, rows) {
                table.cells[index].slots[rows].is_done = true;
            }
        }
    }
}

impl Plan for PassesPlan {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        let needs = self.table.refresh(context);
        self.skip_empty_sections();
        self.table.start_stages(&needs, slot::may_write_ahead(self.sections(), context), context);
        let merge = |_: &Table, _, outputs: &[Blob]| {
            Some(Work::Merge {
                sources: outputs.iter().filter(|it| !it.is_empty()).cloned().collect(),
            })
        };
        self.table.start_finals(merge, context);
    }

    fn task_emitted(&mut self, task: TaskId, output: Output, _: &mut PlanContext) {
        self.table.add_text(task, output);
    }

    fn task_done(
        &mut self,
        task: TaskId,
        result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure> {
        let busy = result.busy;
        if let Some((stage, span)) = self.table.finish(task, result, context)?
            && stage.is_serial()
        {
            self.hops.add(span.len(), busy);
        }
        Ok(())
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        self.table.forget_task(task, context);
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        self.table.lose_files(lost, context);
    }

    fn answer(&self) -> AnswerParts {
        slot::list_parts(self.offset, self.sections())
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        let Some(rows) = self.rows_stage() else {
            self.table.finals[0].deliver(0, context);
            return;
        };
        let delivered = self.table.cells.partition_point(|cell| cell.is_delivered);
        for cell in &mut self.table.cells[delivered..] {
            if !cell.slots[rows].deliver(self.offset, context) {
                return;
            }
            self.offset = self.offset.saturating_add(cell.slots[rows].text_bytes);
            cell.is_delivered = true;
        }
    }

    fn tasks(&self) -> Vec<TaskId> {
        self.table.tasks.keys().copied().collect()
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

    /// A stage that fits in no memory takes one epoch at a time, and then has its epoch replayed as shorter ones.
    fn over_budget(
        &mut self,
        lacking: Resource,
        span: Option<Span>,
        context: &mut PlanContext,
    ) -> bool {
        let Some(span) = span.filter(|_| lacking == Resource::Memory) else { return false };
        self.table.takes_epochs_singly = true;
        if self.table.cells_in(span).len() > 1 {
            return true;
        }
        let is_divided = context.replay_in_shorter_epochs(span);
        for stage in (0..self.table.stages.len()).filter(|_| is_divided) {
            self.table.erase(Target::Stage(stage, span), context);
        }
        is_divided
    }

    fn worker_lost(&mut self, worker: NodeId, context: &mut PlanContext) -> bool {
        self.table.has_work_at(worker, context)
    }

    fn cuts_within(&self, span: Span) -> Vec<InstructionCount> {
        self.table.cuts_within(span)
    }

    fn check_invariants(&self) {
        self.table.check_invariants();
    }
}
