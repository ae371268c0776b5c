//! The plan of a query that has no graph. It chooses among summaries, scouts and blocks, and forwards to their plans.
//!
//! A new method begins the answer again, and the client skips what it has. In a *race*, scouts run beside the pass over
//! summaries, which writes the answer unless they end first.

mod choice;
mod density;
mod evidence;

use std::sync::Arc;

use contrail_machine::{InstructionCount, Span};
use contrail_scheduler::{
    AnswerParts, Blob, Demand, EpochView, Event, Failure, Lost, NodeId, Output, Plan, PlanContext,
    PlanReport, Progress, Resource, Savepoint, Stored, SummaryUse, TaskError, TaskId, TaskResult,
};
use contrail_scout::Course;
use serde::{Deserialize, Serialize};

pub use self::choice::Choice;
pub(crate) use self::{
    choice::{Effort, Scouts},
    density::Hops,
};
use crate::{
    Job, Scouting,
    blocks::{BlocksPlan, SavedPasses},
    hubs::HubWatch,
    passes::PassesPlan,
    savepoint::SavedState,
    scouts::ScoutsPlan,
};

/// What a job's plan adds to its [`Progress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanStatus {
    /// `None` for a job that is no query.
    pub choice: Option<Choice>,
    /// Whether a link would pay, if the query's recording has none.
    pub has_earned_link: bool,
}

#[derive(Debug)]
pub(crate) struct QueryPlan {
    job: Arc<Job>,
    /// `None` until the workers have said what they hold.
    choice: Option<Choice>,
    /// The choice for which it has given its scouts up, as it was last saved.
    saved_choice: Option<Choice>,
    /// Until its scouts are sent out.
    course: Option<Course>,
    /// The plans of the present choice.
    scouts: Option<ScoutsPlan>,
    passes: Option<PassesPlan>,
    blocks: Option<BlocksPlan>,
    hubs: HubWatch,
    /// What earlier attempts have saved of a pass over blocks, until it turns to blocks too.
    saved_passes: SavedPasses,
    /// Its files have found no room on any worker.
    has_filled_disks: bool,
}

/// So the next attempt does not scout again, and takes over the replays.
impl SavedState for Choice {
    const METHOD: &str = "summaries";

    fn files(&self) -> Vec<Stored> {
        Vec::new()
    }
}

impl PlanStatus {
    pub fn of(progress: &Progress) -> PlanStatus {
        postcard::from_bytes(&progress.plan_note).unwrap_or_default()
    }

    pub(crate) fn to_note(self) -> [u8; 4] {
        let mut note = [0; 4];
        postcard::to_slice(&self, &mut note).expect("it takes three bytes");
        note
    }
}

impl QueryPlan {
    pub(crate) fn new(job: Arc<Job>) -> QueryPlan {
        let (course, passes) =
            (job.course(job.layout.checkpoints.clone()), Some(PassesPlan::new(job.clone())));
        let (choice, scouts, blocks, saved_passes, has_filled_disks) = Default::default();
        let hubs = HubWatch::new(job.clone());
        QueryPlan {
            job,
            choice,
            saved_choice: None,
            course,
            scouts,
            passes,
            blocks,
            hubs,
            saved_passes,
            has_filled_disks,
        }
    }

    fn turn_to(&mut self, choice: Choice, context: &mut PlanContext) {
        self.choice = Some(choice);
        if choice.uses_summaries() != self.passes.is_some()
            || choice.uses_blocks() != self.blocks.is_some()
        {
            context.start_over();
        }
        if self.scouts.is_some() && !choice.uses_scouts() {
            context.log(Event::ScoutsGivenUp { cpu: context.forecast_cpu() });
        }
        drop_unless(choice.uses_scouts(), &mut self.scouts, context);
        drop_unless(choice.uses_summaries(), &mut self.passes, context);
        drop_unless(choice.uses_blocks(), &mut self.blocks, context);
        if let Some(course) = self.course.take().filter(|_| choice.uses_scouts()) {
            self.scouts = Some(ScoutsPlan::new(self.job.clone(), course, context.now()));
        }
        if choice.uses_blocks() {
            let inherited = std::mem::take(&mut self.saved_passes);
            self.blocks = Some(BlocksPlan::new(self.job.clone(), inherited, context));
        } else if choice.uses_summaries() && self.passes.is_none() {
            self.scouts.iter_mut().for_each(|scouts| scouts.erase_conclusion(context));
            self.passes = Some(PassesPlan::new(self.job.clone()));
        }
        context.log(Event::PlanDecided {
            what: format!("the method is {}: {}", choice.method(), choice.reason()),
        });
        context.set_summary_use(match (choice.uses_summaries(), choice.uses_scouts()) {
            (false, _) => SummaryUse::None,
            (true, true) => SummaryUse::Optional,
            (true, false) => SummaryUse::Required,
        });
    }

    /// The last of them writes the answer.
    fn plans(&self) -> impl Iterator<Item = &dyn Plan> {
        let scouts = self.scouts.iter().map(|plan| plan as &dyn Plan);
        scouts
            .chain(self.passes.iter().map(|plan| plan as _))
            .chain(self.blocks.iter().map(|plan| plan as _))
    }

    fn plans_mut(&mut self) -> impl Iterator<Item = &mut dyn Plan> {
        let scouts = self.scouts.iter_mut().map(|plan| plan as &mut dyn Plan);
        scouts
            .chain(self.passes.iter_mut().map(|plan| plan as _))
            .chain(self.blocks.iter_mut().map(|plan| plan as _))
    }

    fn writer(&self) -> &dyn Plan {
        self.plans().last().expect("every choice has a plan")
    }

    fn writer_mut(&mut self) -> &mut dyn Plan {
        self.plans_mut().last().expect("every choice has a plan")
    }

    fn owner_of(&mut self, task: TaskId) -> &mut dyn Plan {
        match self.scouts.as_ref().is_some_and(|scouts| scouts.owns(task)) {
            true => self.scouts.as_mut().expect("it has them"),
            false => self.writer_mut(),
        }
    }
}

impl Plan for QueryPlan {
    fn revise(&mut self, context: &mut PlanContext) {
        self.scouts.iter_mut().for_each(|scouts| scouts.revise(context));
        if self.choice.is_some_and(|choice| choice.is_final(&self.job)) {
            return;
        }
        let choice = choice::choose(&self.evidence(context));
        match choice {
            same if self.choice == Some(same) => {}
            first if self.choice.is_none() && !first.uses_scouts() && !first.uses_blocks() => {
                self.choice = Some(first)
            }
            other => self.turn_to(other, context),
        }
        self.hubs.revise(choice, context);
    }

    fn start_ready_tasks(&mut self, context: &mut PlanContext) {
        if self.hubs.holds_back(context) {
            return context.want_summaries(Vec::new());
        }
        self.writer_mut().start_ready_tasks(context);
    }

    fn task_emitted(&mut self, task: TaskId, output: Output, context: &mut PlanContext) {
        self.owner_of(task).task_emitted(task, output, context);
    }

    fn task_done(
        &mut self,
        task: TaskId,
        mut result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure> {
        if self.hubs.task() == Some(task) {
            return self.hubs.end_trial(result);
        }
        let verdict = self.hubs.take_misses(&mut result);
        self.owner_of(task).task_done(task, result, context).and(verdict)
    }

    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext) {
        if !self.hubs.task_lost(task) {
            self.owner_of(task).task_lost(task, context);
        }
    }

    fn task_failed(&mut self, task: TaskId, error: &TaskError, context: &mut PlanContext) -> bool {
        self.hubs.task_failed(task, error) || self.owner_of(task).task_failed(task, error, context)
    }

    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext) {
        self.plans_mut().for_each(|plan| plan.output_lost(lost, context));
    }

    fn answer(&self) -> AnswerParts {
        self.writer().answer()
    }

    fn deliver(&mut self, context: &mut PlanContext) {
        self.writer_mut().deliver(context);
    }

    fn tasks(&self) -> Vec<TaskId> {
        self.plans().flat_map(Plan::tasks).chain(self.hubs.task()).collect()
    }

    fn files(&self) -> Vec<Stored> {
        self.plans().flat_map(Plan::files).collect()
    }

    /// A race only fills idle cores, and must not keep later queries out. So it claims only the cores of its scouts.
    fn demand(&self) -> Demand {
        let mut demand = self.writer().demand();
        demand.cores = self.plans().find_map(|plan| plan.demand().cores);
        if self.hubs.is_holding_back() && self.scouts.is_none() {
            // The trial is the first step of that replay, and no more urgent.
            demand.instructions_to_log = Some(self.job.span().len());
        }
        demand
    }

    fn report(&self, epochs: &mut Vec<EpochView>, context: &PlanContext) -> PlanReport {
        let PlanReport { has_backward_pass, has_forward_pass, .. } =
            self.writer().report(epochs, context);
        let of_scouts =
            self.scouts.as_ref().map(|scouts| scouts.report(epochs, context)).unwrap_or_default();
        let note =
            PlanStatus { choice: self.choice, has_earned_link: self.has_earned_link(context) }
                .to_note();
        PlanReport { has_backward_pass, has_forward_pass, note, ..of_scouts }
    }

    fn savepoint(&mut self, is_due: bool, context: &mut PlanContext) -> Option<Savepoint> {
        let can_scout = matches!(self.job.scouting, Scouting::Possible { .. });
        let choice = self.choice.filter(|it| can_scout && it.method() == "summaries");
        let is_new = std::mem::replace(&mut self.saved_choice, choice) != choice;
        let own = choice.filter(|_| is_due || is_new).and_then(|choice| choice.to_savepoint());
        self.plans_mut().find_map(|plan| plan.savepoint(is_due, context)).or(own)
    }

    fn resume(&mut self, savepoint: &Savepoint, context: &mut PlanContext) -> bool {
        if let Some(choice) = Choice::of(savepoint)
            && self.scouts.is_some()
            && self.answer().bytes.is_none()
        {
            self.turn_to(choice, context);
        }
        self.saved_passes.inherit(savepoint, self.job.sweep_direction());
        self.plans_mut().any(|plan| plan.resume(savepoint, context))
    }

    fn over_budget(
        &mut self,
        lacking: Resource,
        span: Option<Span>,
        context: &mut PlanContext,
    ) -> bool {
        if self.writer_mut().over_budget(lacking, span, context) {
            return true;
        } else if self.blocks.is_some() && !self.has_filled_disks {
            // Summaries need less memory, and take any number of seeds.
            self.turn_to(Choice::SummariesForFailedBlocks, context);
            return true;
        }
        // If it can, it turns to blocks when it is next revised.
        self.has_filled_disks |= lacking == Resource::Disk;
        self.has_filled_disks
            && self.job.can_use_blocks()
            && self.choice.is_none_or(|choice| !choice.is_final(&self.job))
    }

    fn worker_lost(&mut self, worker: NodeId, context: &mut PlanContext) -> bool {
        self.plans_mut().any(|plan| plan.worker_lost(worker, context))
    }

    fn cuts_within(&self, span: Span) -> Vec<InstructionCount> {
        self.writer().cuts_within(span)
    }

    fn check_invariants(&self) {
        self.plans().for_each(Plan::check_invariants);
    }
}

/// Stops the plan's tasks and deletes its files, unless it `is_kept`.
fn drop_unless(is_kept: bool, plan: &mut Option<impl Plan>, context: &mut PlanContext) {
    if let Some(mut plan) = plan.take_if(|_| !is_kept) {
        plan.withdraw_all(context);
        plan.files().into_iter().for_each(|file| context.delete(&Blob::Stored(file)));
    }
}
