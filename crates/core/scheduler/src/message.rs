//! What peers say to each other. Each message has a sequence number from its sender, and replaces
//! all that the sender has said before about the same job or scope.
//!
//! ```text
//! client ── Request ──► planner ── Orders ──► worker ── Handover ──► next worker
//!        ◄── Status ───             ◄── Report ──
//! ```

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Blob, BlobId, Class, Failure, JobId, JobSpec, Member, NodeId, NodeSize, Output,
    Part, Position, Reads, Savepoint, Series, Stored, TaskError, TaskId, TaskSpec, TraceEntry,
    planner::Subject, tuning::BULKY_BYTES_PER_MESSAGE,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) sequence: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Request(Request),
    /// The client wants no more of this job.
    Release(Scope, JobId),
    Status(Status),
    Orders(Orders),
    /// The planner has no job left.
    Close(Scope),
    Report(Report),
    /// What this visit hands to the next. It is sent only once, since the planner makes up for a loss.
    Handover(TaskId, Blob),
    /// Has the connection made before a handover needs it.
    Greeting,
}

/// What one planner is in charge of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// Every job that needs these summaries.
    Series(Series),
    /// One job that shares nothing.
    Job(JobId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) scope: Scope,
    pub(crate) id: JobId,
    /// Left out once the planner knows it.
    pub(crate) job: Option<Arc<JobSpec>>,
    /// The workers to use, the most preferred first. Left out unless they have lately changed.
    pub(crate) members: Option<Vec<Member>>,
    /// The most that any node has which has lately left, and may be restarting.
    pub(crate) absent: NodeSize,
    pub(crate) admission: Admission,
    /// How much of the answer, and of the trace, the client has.
    pub(crate) bytes_taken: u64,
    /// The planners that the client has given up on.
    pub(crate) abandoned: Vec<NodeId>,
    /// The last [`Status::casualties`] of those. Left out with the job.
    pub(crate) casualties: Vec<Casualty>,
    pub(crate) trace_taken: usize,
    /// A part that the client could not fetch.
    pub(crate) fetch_error: Option<TaskError>,
    pub(crate) wants_epochs: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) id: JobId,
    /// The sequence number of the last request that has been heeded.
    pub(crate) heeded: u64,
    pub(crate) state: JobState,
    /// Consecutive, from the first that the client has not taken.
    pub(crate) parts: Vec<Part>,
    pub(crate) progress: Progress,
    pub(crate) epochs: Option<Vec<EpochView>>,
    /// The index of the first entry, and the entries.
    pub(crate) trace: (usize, Vec<TraceEntry>),
    /// What a successor must know if this is the planner's last word. So its own node is among them.
    pub(crate) casualties: Vec<Casualty>,
}

/// A worker that its tasks may have stopped, and those of them that nobody has finished since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Casualty {
    pub(crate) worker: NodeId,
    pub(crate) undone: Vec<Subject>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum JobState {
    /// The request must be repeated with the job in it.
    Unknown,
    Asking,
    Running,
    /// All of the answer's text has been made.
    Complete {
        bytes: u64,
    },
    Failed(Failure),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub(crate) scope: Scope,
    pub(crate) jobs: Vec<JobOrder>,
    /// `None` leaves the tasks as they are, until the planner has heard of them.
    pub(crate) tasks: Option<Vec<TaskOrder>>,
    /// Files to delete.
    pub(crate) deletions: Vec<BlobId>,
    /// The version of the worker's list of summaries that the planner has.
    pub(crate) inventory_seen: u64,
    /// What the planner has yet to seal, on all workers. `None` if nobody should leave room for it there.
    pub(crate) coming_bytes: Option<u64>,
    /// The lost workers, if some work is suspect. A successor learns of them here even if the coordinator is lost too.
    pub(crate) casualties: Vec<Casualty>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobOrder {
    pub(crate) id: JobId,
    /// Left out once the worker knows it.
    pub(crate) job: Option<Arc<JobSpec>>,
    pub(crate) standing: Standing,
    /// Some client has lately been heard from. Otherwise the job is only kept in case one returns.
    pub(crate) has_client: bool,
    /// [`Admission::Ask`] makes this worker vote on whether the job is admitted.
    pub(crate) admission: Admission,
    /// For this worker to keep. It comes only now and then.
    pub(crate) savepoint: Option<KeptSavepoint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptSavepoint {
    /// Its planner's node, and that planner's serial number when the job came.
    pub(crate) author: (NodeId, u64),
    pub(crate) savepoint: Savepoint,
}

/// What a job's planner has worked out, and every worker orders and admits the job by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub(crate) class: Class,
    /// How long it is expected to need all its cores.
    pub(crate) size: Duration,
    /// Its size and any penalty, in steps. A lower level goes first, and lookups have level zero.
    pub(crate) level: u32,
    /// The level by which it has room for summaries.
    pub(crate) disk_level: u32,
    /// Its place in the order of arrival. Zero until the workers have been surveyed.
    pub(crate) ticket: u64,
    /// Whether it waits for any task that runs the guest.
    pub(crate) is_cold: bool,
    /// Whether its method reads the series' summaries. Only such jobs give the series its place for disks and for replays.
    pub(crate) uses_summaries: bool,
    /// Whether later jobs must leave it most of its cores. Otherwise it has only an occasional turn.
    pub(crate) has_large_share: bool,
    /// It is wide, and still lets a burst of narrow queries pass, unless they are so many that some are refused.
    pub(crate) is_patient: bool,
    /// The part of its workers' cores that it has work for, from 0 to 1.
    pub(crate) width: f32,
    /// What it has cost so far.
    pub(crate) cpu: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TaskOrder {
    pub(crate) id: TaskId,
    /// Left out once the worker knows it.
    pub(crate) task: Option<Arc<TaskSpec>>,
    /// The job on whose account it runs, and its place among that job's tasks.
    pub(crate) job: JobId,
    pub(crate) rank: u64,
    pub(crate) outputs_seen: usize,
    /// A replay should stop here, or as soon after as it can.
    pub(crate) stop_at: Option<InstructionCount>,
    /// Where the next visit of its chain waits.
    pub(crate) hands_to: Option<NodeId>,
    /// What it [awaits](TaskSpec::awaits), in case the handover has been lost.
    pub(crate) supplied: Option<Blob>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) scope: Scope,
    /// The sequence number of the last orders that have been heeded.
    pub(crate) heeded: u64,
    /// The jobs that the worker knows, each with its vote on their admission, once it has one.
    pub(crate) jobs: Vec<(JobId, Option<bool>)>,
    /// Those of them for whose query it has a later [`JobSpec::attempt`], from any planner.
    pub(crate) superseded: Vec<JobId>,
    /// This planner's tasks, and every replay of the series, whoever ordered it. They are in the order of their IDs.
    pub(crate) tasks: Vec<TaskReport>,
    /// The version and the list of the series' summaries, unless the planner has that version.
    pub(crate) inventory: Option<(u64, Vec<(Span, Stored)>)>,
    /// For those of its jobs whose queries have left one, until the planner has heard that the worker knows the job.
    pub(crate) savepoints: Vec<(JobId, KeptSavepoint)>,
    pub(crate) capacity: Capacity,
    /// Those in other planners' orders for the same scope.
    pub(crate) casualties: Vec<Casualty>,
}

/// How well a worker reads the store, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreAccess {
    #[default]
    Lost,
    /// The node is short of CPU, so it is slow at everything. Its work does end.
    Slow,
    Prompt,
}

/// What a worker can offer one planner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Capacity {
    pub(crate) cores: u32,
    /// The cores that a further replay of the series would get at once.
    pub(crate) idle_cores: u32,
    /// The cores that are wanted at most by wide jobs, far larger than the planner's smallest.
    pub(crate) spare_cores: u32,
    pub(crate) room: Room,
    pub(crate) size: NodeSize,
    pub(crate) store: StoreAccess,
    /// It has lately been [slow](StoreAccess::Slow), and is likely to be so again.
    pub(crate) is_starved: bool,
    /// Its executors freeze or crash, even without a guest.
    pub(crate) is_sick: bool,
    /// The greatest ticket that it has seen. A new job takes one that is greater than all of these.
    pub(crate) last_ticket: u64,
}

/// A worker's disk for the summaries of one series, those that are there included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Room {
    pub(crate) bytes: u64,
    /// One core's share of the room for all series.
    pub(crate) bytes_per_core: u64,
    /// What will be left once the planners that are ahead have sealed what they need.
    pub(crate) bytes_unclaimed: u64,
    /// Whether the planner should wait for some of those, if that is too little.
    pub(crate) is_in_line: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TaskReport {
    pub(crate) id: TaskId,
    pub(crate) outcome: Option<Result<(), TaskError>>,
    /// The index of the first output that the planner lacks, and all from there on.
    pub(crate) outputs: (usize, Vec<Output>),
    /// Its reservation, which is zero until it starts.
    pub(crate) memory_bytes: u64,
    pub(crate) ran: Duration,
    pub(crate) cpu: Duration,
    pub(crate) reads: Reads,
    pub(crate) replay: Option<ReplayReport>,
    /// It is a quick visit that has handed over, so nothing waited for this report, and nothing waits for the reply.
    pub(crate) is_routine: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplayReport {
    /// Where the summary that it is working on starts.
    pub(crate) unsealed_from: InstructionCount,
    pub(crate) position: Position,
    /// Recent ticks for each instruction logged, suspensions included.
    pub(crate) pace: Option<f64>,
    /// What its last sealing took for each instruction. It is zero before the first.
    pub(crate) seal_pace: f64,
    /// How long it has had a core in these two phases, and since it last moved.
    pub(crate) ticks_restoring: u64,
    /// At most one more than its CPU time, so that waiting for the store makes no guest look expensive.
    pub(crate) ticks_logging: u64,
    pub(crate) ticks_stalled: u64,
    pub(crate) instructions_logged: u64,
}

/// How far a job has come, and what it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// `None` until it is admitted.
    pub class: Option<Class>,
    /// A few bytes from the job's plan, which only its client understands. They are zero until the plan has reported.
    pub plan_note: [u8; 4],
    pub epochs: u64,
    pub epochs_sealed: u64,
    /// Those that were sealed before the job came.
    pub epochs_reused: u64,
    pub epochs_moved: u64,
    pub instructions: u64,
    pub instructions_replayed: u64,
    /// How many epochs each pass has crossed, if the job has that pass.
    pub backward: Option<u64>,
    pub forward: Option<u64>,
    pub workers: u64,
    pub cpu: Duration,
    /// For the slowest replay that is under way.
    pub replay_left: Duration,
    /// Its tasks that have a reservation, the sum of those, and the files that it needs.
    pub tasks: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// One epoch of a job, for display.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochView {
    pub span: Span,
    pub worker: Option<NodeId>,
    pub instructions_replayed: u64,
    pub sealed: bool,
    pub reused: bool,
    /// Whether each pass has crossed it, or has no need to.
    pub backward: bool,
    pub forward: bool,
    /// How often these instructions went to an idle core, and how often they were lost.
    pub thefts: u32,
    pub retries: u32,
}

/// How much of one message its savepoints and its [bulky](crate::Profile) tasks have taken.
#[derive(Debug, Default)]
pub(crate) struct MessageBudget {
    spent: usize,
}

impl MessageBudget {
    /// Whether `content` may go in the message. If not, it goes with a later one.
    pub(crate) fn has_room_for(&mut self, content: &impl Serialize) -> bool {
        let has_room = self.spent < BULKY_BYTES_PER_MESSAGE;
        self.spent += if has_room {
            postcard::experimental::serialized_size(content).unwrap_or(0)
        } else {
            0
        };
        has_room
    }
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a message has only plain fields").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Message> {
        postcard::from_bytes(bytes).ok()
    }

    /// Whether it goes to its node's [`SeriesPlanners`](crate::SeriesPlanners), and not to its peer.
    pub fn is_for_series_planner(&self) -> bool {
        match &self.body {
            Body::Request(Request { scope, .. })
            | Body::Release(scope, _)
            | Body::Report(Report { scope, .. }) => matches!(scope, Scope::Series(_)),
            _ => false,
        }
    }

    pub fn is_handover(&self) -> bool {
        matches!(self.body, Body::Handover(..))
    }

    /// The nodes that the receiver may have to turn to, and so needs the addresses of.
    pub fn mentions(&self) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        match &self.body {
            Body::Request(request) => {
                nodes.extend(request.members.iter().flatten().map(|member| member.id))
            }
            Body::Status(status) => {
                nodes.extend(status.parts.iter().filter_map(|part| Some(part.text.stored()?.node)));
            }
            Body::Orders(orders) => {
                for order in orders.tasks.iter().flatten() {
                    for task in order.task.iter() {
                        nodes.extend(&task.reads_from);
                    }
                    nodes.extend(order.hands_to);
                    nodes
                        .extend(order.supplied.iter().filter_map(|blob| Some(blob.stored()?.node)));
                }
            }
            _ => {}
        }
        nodes
    }
}

impl Scope {
    pub(crate) fn of(id: JobId, job: &JobSpec) -> Scope {
        if job.independent_tasks.is_some() { Scope::Job(id) } else { Scope::Series(job.series) }
    }
}

impl Standing {
    /// Whether a short trial could end the job.
    pub(crate) fn may_be_tried(&self, job: &JobSpec) -> bool {
        !self.is_cold && job.best_class != Class::Background && !job.is_placeholder
    }
}

impl Capacity {
    /// Whether the worker knows of nothing that is wrong with it.
    pub(crate) fn is_sound(&self) -> bool {
        self.store == StoreAccess::Prompt && !self.is_sick
    }
}

impl ReplayReport {
    /// The instructions that it has yet to seal.
    pub(crate) fn unsealed(&self) -> Span {
        Span { start: self.unsealed_from, end: self.position.end }
    }

    /// How many of those it has logged.
    pub(crate) fn logged(&self) -> u64 {
        Span { start: self.unsealed_from, end: self.position.at }.len()
    }
}
