//! What a stream's front and its executors say to each other.

use std::time::Duration;

use contrail_graph::{
    Root, Volume,
    link::stream::{MergeJob, Tip},
};
use contrail_machine::InstructionCount;
use serde::{Deserialize, Serialize};

/// What one task of a stream is to do. The objects that it stores have names below `folder`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub folder: String,
    pub logger_bytes: usize,
    pub role: Role,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Role {
    /// Does the [`Step`]s that the front gives it, until there are none. It must run on the stream's own node.
    Follow,
    /// Finds the merged [`Volume`].
    Merge(MergeJob),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FollowerCall {
    /// The reply is a [`Beginning`].
    Begin,
    /// The reply is a [`Step`], or `None` if there is nothing to do now.
    NextStep(Position),
    /// The reply is empty.
    Report(Box<Report>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Beginning {
    pub tip: Tip,
    /// Where the tip ends, or where its first segment is to start.
    pub at: InstructionCount,
}

/// How far a follower has logged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    pub logged_until: InstructionCount,
    pub holds_epoch: bool,
    /// What one thread has lately taken to log an instruction, if this executor has logged any.
    pub seconds_per_instruction: Option<f64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Logs an epoch on each of so many threads, and holds the last back to look ahead.
    Log {
        length: [u8; 32],
        until: InstructionCount,
        pieces: u32,
    },
    /// Publishes the epoch that is held back.
    Flush,
    Tidy(Box<Tidying>),
    /// Ends the task, once all that it does not hold back is published. It begins no more indexes.
    End,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Tidying {
    pub merged: Option<Merged>,
    /// The volumes that end by here may go.
    pub kept_from: InstructionCount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merged {
    pub job: MergeJob,
    pub volume: Volume,
}

/// A tip whose objects are all in the store.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub tip: Tip,
    pub root: Root,
    /// So many of the newest volumes have no index yet.
    pub unindexed: usize,
    pub needless: Vec<String>,
    /// Whether the task still reads objects that are in neither the tip nor that list.
    pub withholds_objects: bool,
    /// Since the last report: of all threads, and of the one that names.
    pub cpu_time: Duration,
    pub serial_time: Duration,
}
