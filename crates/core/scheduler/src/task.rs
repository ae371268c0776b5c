//! The unit of work, and what it reads and makes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{ExecutorId, Failure, JobId, JobSpec, NodeId, bundle};

/// Never reused, by any planner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub(crate) planner: NodeId,
    pub(crate) serial: u64,
}

/// A pure function of its job and its inputs, which one executor runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskSpec {
    /// For traces.
    pub name: String,
    /// The instructions that it is about, if it is about any.
    pub span: Option<Span>,
    /// Only executors understand it. It is empty if the task is a replay.
    pub payload: Bytes,
    /// The scheduler orders replays itself, since their summaries serve all jobs of a series.
    pub replay: Option<ReplayOrder>,
    /// What a task of a chain starts from. Its worker fills this in when the task that it awaits hands over.
    pub carried: Option<Blob>,
    /// Set from [`Placement::awaits`](crate::Placement).
    pub awaits: Option<TaskId>,
    /// The nodes from which it fetches files.
    pub reads_from: Vec<NodeId>,
    /// The worker reserves its usual amount of memory, or this much if that is more.
    pub memory_bytes_min: u64,
    pub profile: Profile,
}

/// How a task behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub kind: TaskKind,
    pub account: Account,
    pub footprint: Footprint,
    /// It is moved off a worker that cannot read the store promptly.
    pub needs_store: bool,
    /// All later work waits for it, so it gets a thread for every core.
    pub is_serial: bool,
    /// It writes text that may have to wait for earlier text, and that for a replay. So it keeps no replay waiting.
    pub waits_for_reader: bool,
    /// It starts before the task that it awaits has handed over, and asks for that when it is ready. Its planner hears of
    /// each output at once.
    pub starts_early: bool,
    /// It hands over even what is empty. Otherwise its chain may end there, which only its plan can decide.
    pub always_hands_over: bool,
    /// Its job only guesses that it will need the result.
    pub is_speculative: bool,
    /// Its order or its outputs may be large, so one message has only a few such tasks.
    pub is_bulky: bool,
}

/// A job's tasks of one kind share what is learnt of their memory. Tasks of one kind whose spans overlap count as the same
/// work when workers die. Replays have the default kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskKind(pub u8);

/// How a task's CPU time counts towards its job's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Account {
    /// It is expected to cost what logging the job's span does.
    #[default]
    Replays,
    /// It is expected to cost little.
    Passes,
    /// The plan has a [`Forecast`](crate::Forecast) of it.
    Forecast,
}

/// How much memory a task usually reserves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footprint {
    /// It logs the guest, and so needs a core and most of that core's memory for seconds on end.
    #[default]
    Logging,
    /// It can use as much, unless its job is a lookup.
    Large,
    /// It can use so many bytes beyond its minimum, and the buffers that an earlier task has left in an executor. Beside replays
    /// it gets the least, since to take a replay's memory costs that a restore.
    Buffers {
        least: u64,
        most: u64,
    },
    Small,
}

/// Seals summaries one after another, ending one at each of `cuts`. It stops early once they take `bytes_max` together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplayOrder {
    /// A length of the series' run that includes `span`. It need not be that of the task's job,
    /// since a replay can pass from one job to another.
    pub recording: [u8; 32],
    pub span: Span,
    pub cuts: Vec<InstructionCount>,
    pub bytes_max: u64,
    /// It seals once it has filled one part in this many of its memory.
    pub memory_divisor: usize,
}

/// Immutable bytes. Small ones travel in messages, and the others stay where they were made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Blob {
    Inline(Bytes),
    Stored(Stored),
    /// One item of a [`bundle`]. It is only ever a task's input.
    Item(Stored, u32),
    /// It is in the store. As a task's input, it may stand for one item of that.
    Saved(Saved, Option<u32>),
}

/// A file on one node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub node: NodeId,
    pub id: BlobId,
    pub bytes: u64,
    pub hash: u128,
}

/// An object in the store, which outlasts every worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub bytes: u64,
    pub hash: u128,
}

/// Unique within its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId(pub u64);

/// A task emits these one at a time, as it goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Output {
    Summary(Span, Stored),
    /// What a stage made of the task's next epoch, or the one result of any other task.
    Result(Blob),
    /// What a serial stage hands to the next epoch. If it `is_empty`, no taint crosses that cut.
    Carried {
        blob: Blob,
        is_empty: bool,
    },
    /// The next part of an answer, which stands for `length` bytes of its text. A query's blob has
    /// that as sets, in bytes that depend on how the work was cut.
    Text {
        blob: Blob,
        length: u64,
    },
}

/// How far a replay has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub phase: Phase,
    /// Before the task's span while it replays plainly from a checkpoint.
    pub at: InstructionCount,
    /// It has promised not to go past this.
    pub end: InstructionCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Waiting,
    Restoring,
    Replaying,
    Sealing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TaskError {
    Failed(Failure),
    /// It outgrew its reservation.
    OutOfMemory,
    /// Its memory was taken for a more urgent task, after it had emitted something.
    Preempted,
    /// The input's node has no such file, or a damaged one.
    Missing(Stored),
    /// The input's node does not answer.
    Unreachable(Stored),
}

/// A task that has been given a core and memory. The parameters are for whoever decodes the payloads.
#[derive(Clone, Debug)]
pub struct Grant<Job = JobSpec, Task = TaskSpec> {
    pub id: TaskId,
    pub job_id: JobId,
    pub job: Arc<Job>,
    pub task: Arc<Task>,
    /// Is to be started, if the scheduler has not named it before.
    pub executor: ExecutorId,
    /// The executor's hard limit.
    pub memory_bytes: u64,
    /// More than one if cores were idle.
    pub threads: u32,
    /// Its node fetches the chunks of tasks with a lower level first.
    pub read_level: u64,
}

/// What a task has read so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reads {
    /// Of its recording, from its node's cache or from the store.
    pub bytes: u64,
    /// Those that the store sent for it.
    pub fetched_bytes: u64,
    /// How long it has had a core and not computed, while its recording or its graph was being read.
    pub blocked: Duration,
}

impl TaskSpec {
    pub(crate) fn of_replay(replay: ReplayOrder, memory_bytes_min: u64) -> TaskSpec {
        let (name, span) = ("replay".into(), Some(replay.span));
        TaskSpec { name, span, replay: Some(replay), memory_bytes_min, ..TaskSpec::default() }
    }

    pub(crate) fn logs_in_bulk(&self) -> bool {
        self.profile.footprint == Footprint::Logging
    }
}

impl Blob {
    pub const EMPTY: Blob = Blob::Inline(Bytes::new());

    /// For an item, that of its bundle.
    pub fn len(&self) -> u64 {
        match self {
            Blob::Inline(bytes) => bytes.len() as u64,
            Blob::Stored(stored) | Blob::Item(stored, _) => stored.bytes,
            Blob::Saved(saved, _) => saved.bytes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn stored(&self) -> Option<Stored> {
        match self {
            Blob::Inline(_) | Blob::Saved(..) => None,
            Blob::Stored(stored) | Blob::Item(stored, _) => Some(*stored),
        }
    }

    /// One item of this bundle. If there is no such item, the task that reads it fails.
    pub fn item(&self, index: usize) -> Blob {
        let index = index as u32;
        match self {
            Blob::Inline(bytes) => {
                let item = bundle::cut(bytes, index).and_then(|item| bundle::check(&item, index));
                item.map_or(Blob::EMPTY, Blob::Inline)
            }
            Blob::Stored(file) | Blob::Item(file, _) => Blob::Item(*file, index),
            Blob::Saved(saved, _) => Blob::Saved(*saved, Some(index)),
        }
    }
}

impl Output {
    pub fn stored(&self) -> Option<Stored> {
        match self {
            Output::Summary(_, stored) => Some(*stored),
            Output::Result(blob) | Output::Carried { blob, .. } | Output::Text { blob, .. } => {
                blob.stored()
            }
        }
    }
}

impl From<Failure> for TaskError {
    fn from(failure: Failure) -> TaskError {
        TaskError::Failed(failure)
    }
}

/// All that a task writes goes to its node's disk.
impl From<std::io::Error> for TaskError {
    fn from(error: std::io::Error) -> TaskError {
        Failure::OverBudget(format!("its files cannot be written: {error}")).into()
    }
}
