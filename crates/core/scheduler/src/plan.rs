//! The interface between the scheduler and the methods that it runs.
//!
//! A [`Plan`] knows which tasks one job consists of, and what they have made so far. The scheduler knows the workers.
//! It tells the plan of every output and every loss, and the plan then starts whatever is missing and ready. So a
//! plan needs no separate code for recovery. It acts only through its [`PlanContext`], and has no I/O or clock.

use std::{fmt::Debug, time::Duration};

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Blob, EpochView, Failure, JobSpec, NodeId, Output, Part, PlanContext, Stored, TaskError, TaskId,
};

/// Makes the plan of a job that has reached its planner, or `None` if the job's payload is malformed.
pub type MakePlan = fn(&JobSpec) -> Option<Box<dyn Plan>>;

/// One job's tasks and their results. The methods that have a body are optional.
pub trait Plan: Debug + Send {
    /// Starts each needed task whose inputs exist. It is called after any news, and at least once in a few ticks.
    fn start_ready_tasks(&mut self, context: &mut PlanContext);

    /// Takes an output of a running task: its text, or any output if the task [starts early](crate::Profile).
    fn task_emitted(&mut self, task: TaskId, output: Output, context: &mut PlanContext);

    /// Takes the result of a task that has ended well. An error fails the job.
    fn task_done(
        &mut self,
        task: TaskId,
        result: TaskResult,
        context: &mut PlanContext,
    ) -> Result<(), Failure>;

    /// Forgets a task that will never end well, so that its work is started again if it is still needed.
    fn task_lost(&mut self, task: TaskId, context: &mut PlanContext);

    /// Forgets the outputs that are gone.
    fn output_lost(&mut self, lost: Lost, context: &mut PlanContext);

    /// Where the next bytes of the answer are.
    fn answer(&self) -> AnswerParts;

    /// Lets go of the text before [`PlanContext::bytes_taken`], which the client has.
    fn deliver(&mut self, context: &mut PlanContext);

    /// The tasks that it has started, and that have neither ended nor been lost.
    fn tasks(&self) -> Vec<TaskId>;

    /// The files that it holds, other than summaries.
    fn files(&self) -> Vec<Stored>;

    /// The work that is left, from which the job's class and share follow.
    fn demand(&self) -> Demand;

    /// For the job's status. `epochs` has the series' epochs if the job uses summaries, and the plan amends them.
    fn report(&self, epochs: &mut Vec<EpochView>, context: &PlanContext) -> PlanReport;

    /// Called at every tick, for what the plan of a later planner could go on from. A plan returns that whenever it
    /// `is_due`, since an earlier copy may have been lost, and sooner if it wishes.
    fn savepoint(&mut self, _is_due: bool, _context: &mut PlanContext) -> Option<Savepoint> {
        None
    }

    /// Offers the savepoint of an earlier plan for the same job. Several may come, late and in any order, and their
    /// files may be gone. Returns whether the plan has new [cuts](Plan::cuts_within).
    fn resume(&mut self, _savepoint: &Savepoint, _context: &mut PlanContext) -> bool {
        false
    }

    /// Lets the plan change its method. It is called once before the job is admitted, and then before each
    /// [`Plan::start_ready_tasks`], also while the job is waiting for its turn or for a larger worker.
    fn revise(&mut self, _context: &mut PlanContext) {}

    /// Like [`Plan::task_lost`], for a task that has failed. Returns whether the plan has dealt with the error.
    /// Otherwise the scheduler gives the next attempt more memory or another worker, and in the end fails the job.
    fn task_failed(&mut self, task: TaskId, _error: &TaskError, context: &mut PlanContext) -> bool {
        self.task_lost(task, context);
        false
    }

    /// Some work fits on no worker. `span` is that of the task, unless it was a replay. Returns whether the plan has
    /// another way. Otherwise the job waits for a larger worker, or fails.
    fn over_budget(
        &mut self,
        _lacking: Resource,
        _span: Option<Span>,
        _context: &mut PlanContext,
    ) -> bool {
        false
    }

    /// Called before the loss of a worker's tasks and files. Returns whether the job loses anything with it.
    fn worker_lost(&mut self, worker: NodeId, context: &mut PlanContext) -> bool {
        context.tasks_at(worker) > 0 || self.files().iter().any(|file| file.node == worker)
    }

    /// The cuts strictly inside `span` at which a summary must end, to be of use to this job.
    fn cuts_within(&self, _span: Span) -> Vec<InstructionCount> {
        Vec::new()
    }

    /// The lost epochs within `span` that should be replayed whole, so that they give the same summaries again.
    fn epochs_to_repeat(&self, _span: Span) -> Vec<Span> {
        Vec::new()
    }

    /// Panics if the plan contradicts itself. Only the simulation calls it.
    fn check_invariants(&self) {}

    /// Stops a task that is no longer needed. Plans do not replace this method or the next.
    fn withdraw(&mut self, task: TaskId, context: &mut PlanContext) {
        context.withdraw(task);
        self.task_lost(task, context);
    }

    fn withdraw_all(&mut self, context: &mut PlanContext) {
        let mut tasks = self.tasks();
        tasks.sort();
        for task in tasks {
            // Losing one task may have withdrawn those that awaited it.
            if context.is_assigned(task) {
                self.withdraw(task, context);
            }
        }
    }
}

#[derive(Debug)]
pub struct TaskResult {
    /// Those that have not gone to [`Plan::task_emitted`].
    pub outputs: Vec<Output>,
    /// The shorter of its CPU time, which counts every thread, and its wall time, which counts suspensions.
    pub busy: Duration,
    /// It has handed over to the next task of its chain, so nothing has waited for this news.
    pub is_routine: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Lost {
    /// All of its files, though they may be there again if the worker comes back.
    Worker(NodeId),
    File(Stored),
}

/// What a job has run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Memory,
    Disk,
}

#[derive(Debug, Default)]
pub struct AnswerParts {
    /// Consecutive, from the first that the client lacks.
    pub parts: Vec<Part>,
    /// The length of the whole answer, once all of it has been made.
    pub bytes: Option<u64>,
}

/// How far a job has come. A few workers keep the latest savepoint of each query, for longer than its planner and its
/// coordinator live. It is the only progress that outlasts those, apart from summaries and what the client has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Savepoint {
    /// Only the plan understands it. It travels in messages, so larger results must be files or in the store.
    pub payload: Bytes,
    /// Their workers keep them for as long as they keep the savepoint.
    pub files: Vec<Stored>,
}

/// Whether a job waits for the summaries of its series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SummaryUse {
    None,
    /// It may end without them.
    Optional,
    Required,
}

/// The work that a plan has left, apart from the [summaries that it wants](PlanContext::want_summaries).
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// How many cores it has work for. `None` stands for as many as the series' replays can use.
    pub cores: Option<usize>,
    /// The instructions that it has yet to log, if it does that itself in place of using summaries.
    pub instructions_to_log: Option<u64>,
    pub forecast: Option<Forecast>,
    /// How many epochs each call of [`Plan::start_ready_tasks`] goes through.
    pub epochs: usize,
}

/// What the tasks of [`Account::Forecast`](crate::Account) are expected to cost.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    pub usual_cpu: Duration,
    /// They are known to have so many instructions yet to replay, without logging.
    pub plain_instructions: u64,
}

#[derive(Debug, Default)]
pub struct PlanReport {
    pub has_backward_pass: bool,
    pub has_forward_pass: bool,
    /// The instructions that it has got past, and the workers that it has used, as far as its epochs do not show them.
    pub instructions_passed: u64,
    pub workers: Vec<NodeId>,
    /// See [`Progress::plan_note`](crate::Progress).
    pub note: [u8; 4],
}

impl Lost {
    pub fn includes(self, blob: &Blob) -> bool {
        blob.stored().is_some_and(|file| match self {
            Lost::Worker(worker) => file.node == worker,
            Lost::File(lost) => file == lost,
        })
    }
}
