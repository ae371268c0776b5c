//! What the front process and an executor say to each other.
//!
//! A frame is a header and then any number of raw bytes, its *payload*.

use std::{fs::File, ops::Range, sync::Arc};

use bytes::Bytes;
use contrail_executor::Frame;
use contrail_graph::Read;
use contrail_machine::{InstructionCount, Span};
use contrail_plans::{Job, LinkOutcome, OutputKind, Task, stream::FollowerCall};
use contrail_scheduler::{Blob, BlobId, Position, Saved, Stored, TaskError};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::files::Stamp;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToExecutor {
    Run(Order),
    StopAt(InstructionCount),
    /// Answers the call with this number.
    Reply(u64, Reply),
    /// Only a probe is asked this.
    Echo,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    /// Never the same for two tasks, on any node.
    pub(crate) nonce: u128,
    pub(crate) job: Arc<Job>,
    pub(crate) task: Arc<Task>,
    pub(crate) memory_bytes: u64,
    pub(crate) threads: u32,
    /// How many chunks a restore asks for at once.
    pub(crate) requests_at_once: usize,
    /// Whether the hashes of summaries must stop a forger.
    pub(crate) exposes_summaries: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FromExecutor {
    Call(u64, Call),
    /// The file matched its hash when it had this stamp.
    Verified(BlobId, Stamp),
    /// The payload is the output.
    Inline(OutputKind),
    /// The output is among the objects of the graph.
    Saved(Saved),
    /// The output is in the file that was last created.
    Written {
        content: Content,
        bytes: u64,
        hash: u128,
    },
    /// With the nonce of its task.
    Position(u128, Position),
    Done(Result<(), TaskError>),
    Echo,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Summary(Span),
    Other(OutputKind),
}

/// Each concerns only the task's own files, recording and graph.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Open(Stored),
    /// The reply is [`Reply::Item`], or else the whole bundle.
    OpenItem(Stored, u32),
    Create,
    ReadRecording {
        name: String,
        in_bulk: bool,
    },
    /// The reply has their bytes, one after another.
    ReadGraph(Vec<Read>),
    /// They are only brought into the node's cache, and nobody waits for the reply.
    PrefetchGraph(Vec<Read>),
    /// The payload is the object.
    WriteGraph {
        name: String,
    },
    Publish(LinkOutcome),
    Follower(FollowerCall),
    /// A sweep has made its blocks. The reply is [`Reply::Frontier`], and may be long in coming.
    AwaitFrontier,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// What was asked for is the payload, or the frame's file.
    Done,
    /// The frame's file, which this process wrote or verified when it had this stamp.
    TrustedFile(Stamp),
    /// The item is this part of the frame's file.
    Item(Range<usize>),
    /// If it is a file, the task may now open that.
    Frontier(Blob),
    NotFound,
    Failed(String),
    /// The store has no room for what was to be written.
    Full(String),
}

pub(crate) fn frame(header: &impl Serialize, payload: &[u8], file: Option<File>) -> Frame {
    let mut bytes = postcard::to_stdvec(header).expect("a header has only plain fields");
    bytes.extend_from_slice(payload);
    Frame { bytes: bytes.into(), file }
}

/// The header and the payload.
pub(crate) fn parse<T: DeserializeOwned>(frame: &Bytes) -> Option<(T, Bytes)> {
    let (header, payload) = postcard::take_from_bytes(frame).ok()?;
    Some((header, frame.slice(frame.len() - payload.len()..)))
}

/// It guards against damage, and not against an adversary.
pub(crate) fn hash(bytes: &[u8]) -> u128 {
    twox_hash::XxHash3_128::oneshot(bytes)
}

/// Gives a file's hash. The quick kind is that of [`hash`].
pub(crate) enum Hasher {
    Quick(Box<twox_hash::XxHash3_128>),
    Cryptographic(Box<blake3::Hasher>),
}

impl Hasher {
    pub(crate) fn new(is_cryptographic: bool) -> Hasher {
        match is_cryptographic {
            true => Hasher::Cryptographic(Box::default()),
            false => Hasher::Quick(Box::default()),
        }
    }

    pub(crate) fn update(&mut self, bytes: &[u8]) {
        match self {
            Hasher::Quick(hasher) => hasher.write(bytes),
            Hasher::Cryptographic(hasher) => _ = hasher.update(bytes),
        }
    }

    pub(crate) fn finish(&self) -> u128 {
        match self {
            Hasher::Quick(hasher) => hasher.finish_128(),
            Hasher::Cryptographic(hasher) => u128::from_le_bytes(
                *hasher.finalize().as_bytes().first_chunk().expect("it is longer"),
            ),
        }
    }
}
