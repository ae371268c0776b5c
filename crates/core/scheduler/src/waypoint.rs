//! How far a job has come. A few workers keep that for its planner's successor.

use std::collections::BTreeMap;

use contrail_machine::{InstructionCount, Span};
use serde::{Deserialize, Serialize};

use crate::{Blob, NodeId, Stored};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Waypoint {
    Scouts(ScoutsWaypoint),
    Link(LinkWaypoint),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ScoutsWaypoint {
    pub(crate) progress: contrail_scout::Progress,
    pub(crate) position: Blob,
    pub(crate) findings: Vec<Blob>,
}

/// A link's table, as it would be after the loss of all its workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LinkWaypoint {
    pub(crate) author: Author,
    /// Of workers and of planners.
    pub(crate) losses: u32,
    /// The bytes and the instructions of the pruned epochs.
    pub(crate) pruned: [u64; 2],
    /// Each with the hash of its summary.
    pub(crate) epochs: Vec<(Span, Option<u128>)>,
    /// These two have an entry for each stage.
    pub(crate) batches: Vec<Vec<Span>>,
    pub(crate) carried: Vec<BTreeMap<InstructionCount, Blob>>,
    /// For each slot of the table, what it holds if it is done.
    pub(crate) outputs: Vec<Option<Vec<Blob>>>,
}

/// A planner's node, and its serial number when the job came.
pub(crate) type Author = (NodeId, u64);

impl Waypoint {
    /// Their workers keep them for as long as they keep the waypoint.
    pub(crate) fn files(&self) -> impl Iterator<Item = Stored> {
        let scouts = match self {
            Waypoint::Scouts(scouts) => Some(scouts),
            Waypoint::Link(_) => None,
        };
        scouts.into_iter().flat_map(ScoutsWaypoint::blobs).filter_map(Blob::stored)
    }
}

impl ScoutsWaypoint {
    pub(crate) fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.findings.iter().chain([&self.position])
    }
}
