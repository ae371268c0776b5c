//! The plan of a job whose tasks need nothing of each other. Its answer is their texts, in order.
//!
//! A linked query has a task for each range of its sinks. Inspections and the jobs of a stream have one for each request.

use std::{collections::VecDeque, sync::Arc};

use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Failure, Lost, Output, Placement, PlacementHints, Plan,
    PlanContext, PlanReport, RetryKey, Stored, TaskId, TaskResult,
};

use crate::{
    Choice, Job, Method, PlanStatus, Work,
    slot::{self, Slot},
    work::OTHER_WORK,
};

#[derive(Debug)]
pub(crate) struct IndependentPlan {
    pub(crate) job: Arc<Job>,
    /// Those whose text the client does not have whole.
    pub(crate) steps: VecDeque<Step>,
    /// How many steps it has whole, and where their text ends.
    delivered: usize,
    offset: u64,
    /// A read is cut to this many positions before it starts.
    pub(crate) positions_max: u64,
}

#[derive(Debug)]
pub(crate) struct Step {
    /// `None` if the job only holds a place.
    pub(crate) work: Option<Work>,
    pub(crate) slot: Slot,
}

impl IndependentPlan {
    pub(crate) fn new(job: Arc<Job>) -> IndependentPlan {
        let work = |index: usize| match &job.method {
            Method::Read { parts, .. } => {
                Some(Work::Read { part: index, positions: parts[index].positions.clone() })
            }
            Method::Inspect { .. } => Some(Work::Inspect { request: index }),
            &Method::Follow { duty, .. } => Some(Work::Follow { duty, request: index }),
            _ => None,
        };
        let step = |index| Step { work: work(index), slot: Slot::default() };
        let steps = (0..job.independent_tasks().unwrap_or(0)).map(step).collect();
        IndependentPlan { job, steps, delivered: 0, offset: 0, positions_max: u64::MAX }
    }

    /// Withdraws the step's task, and deletes its text.
    pub(crate) fn erase(&mut self, index: usize, context: &mut PlanContext) {
        self.steps[index].slot.task.inspect(|&task| context.withdraw(task));
        self.steps[index].slot.clear(context);
    }

    fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.steps.iter().map(|step| &step.slot)
    }

    fn slot_of(&mut self, task: TaskId) -> &mut Slot {
        &mut self
            .steps
            .iter_mut()
            .find(|step| step.slot.task == Some(task))
            .expect("it is this plan's")
            .slot
    }
}

impl Plan for IndependentPlan {
    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        self.shorten_ranges(context);
        let may_write_ahead = slot::may_write_ahead(self.slots(), context);
        for index in (0..).take_while(|&index| index == 0 || may_write_ahead) {
            match self.steps.get(index) {
                None => return,
                Some(step) if step.slot.has_begun() => continue,
                Some(_) => self.cut_range(index),
            }
            let hints = PlacementHints {
                is_urgent: index == 0,
                ..PlacementHints::urgent(OTHER_WORK, None)
            };
            let Some(work) = self.steps[index].work.clone() else { return };
            let Some(worker) = context.choose_worker(hints) else { return };
            // A cut moves the later steps on, so their indexes are no lasting order.
            let rank = match &work {
                Work::Read { positions, .. } => positions.start,
                _ => (self.delivered + index) as u64,
            };
            let retry_key = Some(RetryKey { cut: rank, index: 0 });
            let placement = Placement { rank, retry_key, ..Placement::on(worker) };
            self.steps[index].slot.task = Some(context.start(work.into_spec(&self.job), placement));
        }
    }

    fn task_emitted(&mut self, task: TaskId, output: Output, _: &mut PlanContext) {
        self.slot_of(task).add_text(output);
    }

    fn task_done(
        &mut self,
        task: TaskId,
        _: TaskResult,
        _: &mut PlanContext,
    ) -> Result<(), Failure> {
        self.slot_of(task).finish();
        Ok(())
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        self.slot_of(task).clear(context);
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        for index in 0..self.steps.len() {
            if self.steps[index].slot.contents().any(|blob| lost.includes(blob)) {
                self.erase(index, context);
            }
        }
    }

    fn answer(&self) -> AnswerParts {
        slot::list_parts(self.offset, self.slots())
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        while let Some(step) = self.steps.pop_front_if(|it| it.slot.deliver(self.offset, context)) {
            self.offset = self.offset.saturating_add(step.slot.text_bytes);
            self.delivered += 1;
            self.lengthen_ranges(&step, context);
        }
    }

    fn tasks(&self) -> Vec<TaskId> {
        self.slots().filter_map(|slot| slot.task).collect()
    }

    fn files(&self) -> Vec<Stored> {
        self.slots().flat_map(Slot::contents).filter_map(Blob::stored).collect()
    }

    fn demand(&self) -> Demand {
        Demand {
            cores: Some(self.slots().filter(|slot| !slot.is_done).count()),
            ..Demand::default()
        }
    }

    fn report(&self, _: &mut Vec<EpochView>, _: &PlanContext) -> PlanReport {
        let choice = self.job.reads_graph().then_some(Choice::Graph);
        PlanReport {
            note: PlanStatus { choice, has_earned_link: true }.to_note(),
            ..PlanReport::default()
        }
    }
}
