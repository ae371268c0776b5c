//! The unit of work, and what it reads and makes.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use contrail_graph::link::FinishStep;
use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{Duty, ExecutorId, Failure, Job, JobId, Mark, NodeId, Saved, ScoutStep, Stage, bundle};

/// Never reused, by any planner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub(crate) planner: NodeId,
    pub(crate) serial: u64,
}

/// A pure function of its job and its inputs, which one executor runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub work: Work,
    /// The worker reserves its usual amount of memory, or this much if that is more.
    pub memory_bytes_min: u64,
    /// The visit that has yet to hand over what this one starts from.
    pub(crate) awaits: Option<TaskId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Seals summaries one after another, ending one at each of `cuts`. It stops early once they
    /// take `bytes_max` together.
    Replay {
        /// A length of the series' run that includes `span`. It need not be that of the task's job,
        /// since a replay can pass from one job to another.
        recording: [u8; 32],
        span: Span,
        cuts: Vec<InstructionCount>,
        bytes_max: u64,
        /// It seals once it has filled one part in this many of its memory.
        memory_divisor: usize,
    },
    /// Makes one output for each epoch, or text. A serial stage starts from `carried`. A sharded stage puts all its outputs
    /// in one bundle. A backward visit may go on to find the sources of its first epochs. Writing a segment makes a note.
    /// If it `saves`, what would be a file goes to the store.
    Epochs { stage: Stage, epochs: Vec<EpochInput>, carried: Option<Blob>, saves: bool },
    /// Copies a link's files to the store, and makes a result for each.
    Save { files: Vec<Blob> },
    /// Makes the text of a backward query from the sources of each epoch.
    Merge { sources: Vec<Blob> },
    /// Makes the text of one of the job's parts, or of some of its positions, from the linked graph.
    Read { part: usize, positions: Range<u64> },
    /// Makes the text of one of the job's requests, from the recording or its linked graph.
    Inspect { request: usize },
    /// One of the tasks of a query that scouts.
    Scouting { step: ScoutStep, inputs: Vec<Blob> },
    /// Does one of the job's requests for a stream.
    Follow { duty: Duty, request: usize },
    /// Replays an interval into blocks, and takes the frontier across them. It starts without that, if it awaits it.
    Sweep { span: Span, frontier: Option<Blob> },
    /// Puts a frontier and the sweeps' findings before it in one result.
    Bookmark { mark: Mark, frontier: Blob, findings: Vec<Blob> },
    /// Makes text from the findings of sweeps.
    Assemble { findings: Vec<Blob> },
    /// One of the steps that index a link's segments, or the last, which makes the graph usable.
    Finish { step: FinishStep, inputs: Vec<Blob>, saves: bool },
    /// Stores the verdict that the graph would be too large.
    GiveUp { reason: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochInput {
    pub span: Span,
    /// `None` if the stage does not read it.
    pub summary: Option<Stored>,
    /// The outputs of earlier stages at this epoch.
    pub blobs: Vec<Blob>,
    /// A visit must first do the epoch's launch, whose output is left empty above.
    pub is_unlaunched: bool,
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

/// A task that has been given a core and memory.
#[derive(Clone, Debug)]
pub struct Grant {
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
}

impl Work {
    pub fn is_replay(&self) -> bool {
        matches!(self, Work::Replay { .. })
    }

    pub fn is_sweep(&self) -> bool {
        matches!(self, Work::Sweep { .. })
    }

    /// Such work needs a core and much memory, for seconds on end.
    pub fn logs_in_bulk(&self) -> bool {
        self.is_replay() || self.is_sweep()
    }

    pub fn is_scout(&self) -> bool {
        matches!(self, Work::Scouting { step: ScoutStep::Scout(_), .. })
    }

    /// Whether it may read or write a graph.
    pub fn uses_graph(&self) -> bool {
        match self {
            Work::Epochs { stage, saves, .. } => *saves || *stage == Stage::WriteSegment,
            Work::Replay { .. } | Work::Merge { .. } => false,
            Work::Sweep { .. } | Work::Bookmark { .. } | Work::Assemble { .. } => false,
            _ => true,
        }
    }

    /// Whether its large outputs go to the store.
    pub fn saves(&self) -> bool {
        matches!(
            self,
            Work::Epochs { saves: true, .. } | Work::Finish { saves: true, .. } | Work::Save { .. }
        )
    }

    pub fn name(&self) -> &'static str {
        match self {
            Work::Replay { .. } => "replay",
            Work::Epochs { stage, .. } => stage.name(),
            Work::Save { .. } => "save",
            Work::Merge { .. } | Work::Assemble { .. } => "merge",
            Work::Sweep { .. } => "sweep",
            Work::Bookmark { .. } => "bookmark",
            Work::Read { .. } => "read graph",
            Work::Inspect { .. } => "inspect",
            Work::Scouting { step: ScoutStep::Scout(_), .. } => "scout",
            Work::Scouting { step: ScoutStep::Cross { .. }, .. } => "cross",
            Work::Scouting { step: ScoutStep::Conclude, .. } => "merge",
            Work::Follow { duty: Duty::Follow, .. } => "follow",
            Work::Follow { duty: Duty::PrepareAhead, .. } => "prepare ahead",
            Work::Follow { duty: Duty::MergeVolumes, .. } => "merge volumes",
            Work::Finish { step, .. } => step.name(),
            Work::GiveUp { .. } => "give up",
        }
    }

    /// The instructions that it is about, if it is about any.
    pub fn span(&self) -> Option<Span> {
        match self {
            Work::Replay { span, .. } | Work::Sweep { span, .. } => Some(*span),
            Work::Scouting { step: ScoutStep::Scout(order), .. } => Some(order.span),
            Work::Epochs { epochs, .. } => {
                let start = epochs.iter().map(|epoch| epoch.span.start).min()?;
                Some(Span { start, end: epochs.iter().map(|epoch| epoch.span.end).max()? })
            }
            _ => None,
        }
    }

    /// Every file of which it reads all or some, on whichever node. Each comes with the index of an
    /// item if only that is read.
    pub fn reads(&self) -> impl Iterator<Item = (Stored, Option<u32>)> {
        let (epochs, blobs): (&[EpochInput], &[Blob]) = match self {
            Work::Epochs { epochs, carried, .. } => (epochs, carried.as_slice()),
            Work::Sweep { frontier, .. } => (&[], frontier.as_slice()),
            Work::Merge { sources: blobs }
            | Work::Bookmark { findings: blobs, .. }
            | Work::Assemble { findings: blobs }
            | Work::Save { files: blobs }
            | Work::Scouting { inputs: blobs, .. }
            | Work::Finish { inputs: blobs, .. } => (&[], blobs),
            Work::Replay { .. }
            | Work::Read { .. }
            | Work::Inspect { .. }
            | Work::Follow { .. }
            | Work::GiveUp { .. } => (&[], &[]),
        };
        let frontier =
            if let Work::Bookmark { frontier, .. } = self { Some(frontier) } else { None };
        let blobs =
            blobs.iter().chain(frontier).chain(epochs.iter().flat_map(|epoch| &epoch.blobs));
        let summaries = epochs.iter().filter_map(|epoch| Some((epoch.summary?, None)));
        summaries.chain(blobs.filter_map(|blob| match *blob {
            Blob::Inline(_) | Blob::Saved(..) => None,
            Blob::Stored(file) => Some((file, None)),
            Blob::Item(file, index) => Some((file, Some(index))),
        }))
    }

    pub fn files(&self) -> Vec<Stored> {
        self.reads().map(|(file, _)| file).collect()
    }

    pub(crate) fn mention(&self, nodes: &mut BTreeSet<NodeId>) {
        nodes.extend(self.files().iter().map(|file| file.node));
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
    pub(crate) fn item(&self, index: usize) -> Blob {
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
