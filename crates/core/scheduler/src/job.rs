//! What a client asks for, as far as the scheduler must know it.

use std::time::Duration;

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use serde::{Deserialize, Serialize};

use crate::{
    Direction, UserId,
    policy::QUEUE_PLACES,
    tuning::{JOINERS_PER_PLACE, WIDE_PASSES_AT_ONCE},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub series: Series,
    pub layout: Layout,
    /// The only part of the run that can matter.
    pub span: Span,
    /// Only the job's [plan](crate::Plan) and its tasks understand it.
    pub payload: Bytes,
    /// Two jobs of one query share their [savepoints](crate::Savepoint) if this is equal.
    pub fingerprint: [u8; 32],
    /// Grows with each coordinator that takes the query over. Workers serve only the latest.
    pub attempt: u32,
    pub user: UserId,
    pub queue: Queue,
    /// The best class that it can have. Its cost may put it in a worse one.
    pub best_class: Class,
    /// How many tasks it has, if it shares nothing with its series. Its client's node then plans it.
    pub independent_tasks: Option<usize>,
    /// Its last coordinators were lost while it got no further, so it begins on two nodes.
    pub is_suspect: bool,
    /// Nobody waits for it.
    pub is_unasked: bool,
    /// All clients that submit it under one query's ID share one job.
    pub is_joint: bool,
    /// It runs only on its client's node, and other jobs wait for it. So it goes before other lookups, and never sinks.
    pub is_resident: bool,
    /// Until it ends, queries replay what it is about to link. So it counts as the first to have come, and as the smallest
    /// job that is no lookup.
    pub is_senior: bool,
    /// It only holds the place of a job to come. It is judged and charged as that job, but runs nothing and never ends.
    pub is_placeholder: bool,
    /// It keeps files on every worker, so only a few such jobs of a series begin at a time.
    pub takes_turns: bool,
}

/// The jobs with which a job competes for admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Queue {
    /// Those that may need a series' summaries.
    Passes,
    /// Those that only read the store.
    Reads,
    Inspections,
    Followers,
}

/// The summaries that a set of jobs can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Series {
    /// Names the run. The lengths of a run that grows are different recordings with one `run`, since
    /// a summary depends only on its own span.
    pub run: [u8; 32],
    pub policy: Policy,
    /// Zero if the sinks are the run's outputs, and otherwise a hash of what they are.
    pub sinks: u128,
    /// Up to here, a series with other sinks has no summaries of its own. It uses, and adds to, those
    /// of the series whose sinks are outputs.
    pub shared_until: InstructionCount,
    /// Its summaries may assume hubs, and then serve only some of the passes that go this way.
    pub hubs: Option<Direction>,
}

/// What the scheduler needs to know of a recording.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The hash that names the recording.
    pub recording: [u8; 32],
    /// The run before this has expired.
    pub start: InstructionCount,
    pub instructions: InstructionCount,
    /// Ascending.
    pub checkpoints: Vec<InstructionCount>,
    /// Cuts epochs at every multiple of this, in place of the planner's choice.
    pub fixed_stride: Option<u64>,
    /// What a replay holds apart from its graph.
    pub guest_bytes: u64,
    /// How long one core would take to log the whole run, if the guest were an ordinary one.
    pub usual_replay_time: Duration,
}

/// What kind of job this is, by its shape and its cost. The earlier variant is the more urgent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Class {
    /// Costs less than a core-second, as most narrow queries of a linked graph do.
    #[default]
    Lookup,
    /// Any other narrow query of ordinary cost.
    Interactive,
    /// A wide query over a part of the run, or a narrow one that has turned out to be expensive.
    Batch,
    /// All-to-all, and any other expensive query that is wide or under `index`.
    Bulk,
    /// Work for later queries, such as linking.
    Background,
}

/// Why a job has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("there is no room for another query now")]
    Busy,
    /// Worth trying again.
    #[error("the recording cannot be reached: {0}")]
    Unavailable(String),
    /// Its machines have killed or frozen a task, or lost its files. Worth trying again.
    #[error("the query's tasks keep being interrupted: {0}")]
    Interrupted(String),
    /// The recording is damaged, or its replay diverges.
    #[error("{0}")]
    Recording(String),
    /// The query's own passes can still answer it.
    #[error("the linked graph is damaged: {0}")]
    Graph(String),
    #[error("the query does not fit its budget: {0}")]
    OverBudget(String),
    /// The job is over budget on the nodes at hand, but a larger one is away. Worth trying again.
    #[error("the query fits only on a node that is away: {0}")]
    NodeAway(String),
    #[error("the query keeps crashing its executors: {0}")]
    Crashed(String),
    #[error("another coordinator has taken the query over")]
    Superseded,
    #[error("the store has no room for the linked graph: {0}")]
    StoreFull(String),
    /// Its plan has found that a job of another series suits the query better, and only its client can submit that.
    #[error("the query has been sent to other summaries")]
    Redirected(Bytes),
}

impl Series {
    pub fn of_outputs(run: [u8; 32], policy: Policy) -> Series {
        Series { run, policy, sinks: 0, shared_until: InstructionCount(0), hubs: None }
    }

    /// The series under which this one's summary of `span` is kept.
    pub fn owner_of(self, span: Span) -> Series {
        if span.end <= self.shared_until { Series::of_outputs(self.run, self.policy) } else { self }
    }
}

impl JobSpec {
    pub fn is_one_task(&self) -> bool {
        self.independent_tasks.is_some_and(|count| count <= 1)
    }

    pub fn is_wide_read(&self) -> bool {
        self.queue == Queue::Reads && !self.is_one_task()
    }
}

impl Layout {
    /// How many instructions can be replayed.
    pub(crate) fn kept_instructions(&self) -> u64 {
        self.instructions.0 - self.start.0
    }

    /// Where a replay that must reach `at` starts from.
    pub(crate) fn checkpoint_for(&self, at: InstructionCount) -> InstructionCount {
        let after = self.checkpoints.partition_point(|&checkpoint| checkpoint <= at);
        after.checked_sub(1).map_or(InstructionCount(0), |index| self.checkpoints[index])
    }

    /// What one core takes to log so many instructions of an ordinary guest.
    pub fn usual_seconds(&self, instructions: u64) -> f64 {
        instructions as f64 * self.usual_pace() * crate::TICK.as_secs_f64()
    }

    /// In ticks for each instruction.
    pub fn usual_pace(&self) -> f64 {
        self.usual_replay_time.div_duration_f64(crate::TICK)
            / self.kept_instructions().max(1) as f64
    }
}

impl Class {
    pub const ALL: [Class; 5] =
        [Class::Lookup, Class::Interactive, Class::Batch, Class::Bulk, Class::Background];

    /// The part of the places for this class that one job takes.
    pub fn share(self, is_cold: bool) -> f64 {
        let jobs_per_place = match self {
            Class::Lookup => JOINERS_PER_PLACE,
            _ if is_cold => 1,
            Class::Interactive => JOINERS_PER_PLACE,
            Class::Batch | Class::Bulk | Class::Background => WIDE_PASSES_AT_ONCE,
        };
        1.0 / (QUEUE_PLACES * jobs_per_place) as f64
    }

    pub fn name(self) -> &'static str {
        match self {
            Class::Lookup => "lookup",
            Class::Interactive => "interactive",
            Class::Batch => "batch",
            Class::Bulk => "bulk",
            Class::Background => "background",
        }
    }
}
