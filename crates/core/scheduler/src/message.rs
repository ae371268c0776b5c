//! What peers say to each other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_machine::{InstructionCount, Span};
use contrail_passes::{Cursor, Page, Pass, Role};
use serde::{Deserialize, Serialize};

use crate::{
    Failure, Job, NodeId, Owner, QueryId, Series,
    forecast::{Costs, Prospect},
    job::Queue,
    room::Room,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

/// Liveness is judged on the control lane, which must not wait behind the bulk lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Bulk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    // From a coordinator to a worker.
    Survey {
        owner: Owner,
        series: Series,
        span: Span,
        queue: Option<Queue>,
    },
    Orders(Orders),
    Duties(Duties),
    /// With `warm`, the worker goes on to seal the epochs it was given, when it has nothing else.
    Release {
        owner: Owner,
        warm: bool,
    },

    // From a worker to a coordinator.
    Holdings {
        owner: Owner,
        holdings: Holdings,
    },
    Report(Report),
    Findings(Findings),

    // Between neighbours.
    Want {
        name: FrontierName,
        resume: Option<Resume>,
    },
    NotYet {
        name: FrontierName,
    },
    Piece {
        name: FrontierName,
        piece: Piece,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The epochs that are sealed here, or are going to be.
    pub(crate) epochs: Vec<Span>,
    pub(crate) is_replaying: bool,
    pub(crate) is_fit_to_replay: bool,
    pub(crate) room_for_query: bool,
    pub(crate) room_for_replay: bool,
    /// It would take its part of a replay that most others have room for. Nodes never finish a
    /// replay together, and leaving out the last of them would slow the next one from end to end.
    pub(crate) room_at_a_pinch: bool,
    /// Replays of other series that would share the cores.
    pub(crate) rivals: u32,
}

/// All that a coordinator wants of one worker. It replaces any earlier orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub(crate) owner: Owner,
    pub(crate) sequence: u64,
    /// Left out once the worker is known to have it.
    pub(crate) job: Option<Arc<Job>>,
    /// Sent with the job. Without any, the epochs are to keep the cuts that they have.
    pub(crate) checkpoints: Arc<[InstructionCount]>,
    /// A query that has not been acknowledged yet may be refused.
    pub(crate) refusable: bool,
    /// In ascending order.
    pub(crate) epochs: Vec<Order>,
    pub(crate) volunteers: Vec<Volunteer>,
    /// `None` until most workers know their pace.
    pub(crate) prospect: Option<Prospect>,
}

/// Another worker, with idle cores that replays may be handed over to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Volunteer {
    pub(crate) node: NodeId,
    pub(crate) cores: u32,
    pub(crate) costs: Costs,
}

/// From one volunteer, however many it offers.
pub(crate) const MOST_CORES_TAKEN: u32 = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    pub(crate) span: Span,
    /// Who has the epoch before, and the one after.
    pub(crate) neighbours: [Option<NodeId>; 2],
    pub(crate) duty: Duty,
    /// Grows when the coordinator wants an epoch that failed to be tried again.
    pub(crate) attempt: u32,
    /// From the handover that brought it here.
    pub(crate) pace: Option<f64>,
}

/// A few changes to long orders. It gets no report, and if it is lost the next orders make up for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Duties {
    pub(crate) owner: Owner,
    /// The sequence of the orders that it amends.
    pub(crate) orders: u64,
    pub(crate) sequence: u64,
    pub(crate) epochs: Vec<(Span, Duty)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Duty {
    /// Its findings will be wanted, but not yet. Holding back bounds the memory that they take.
    Prepare,
    Send {
        from: Cursor,
        runs: u32,
    },
    /// Its findings are gathered. It works again only if a neighbour wants a frontier.
    Rest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) owner: Owner,
    /// Of the latest orders. Only if this grows is the link known to work both ways.
    pub(crate) sequence: u64,
    pub(crate) standing: Standing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Standing {
    Working(Box<Status>),
    NeedsJob,
    Refused,
    Superseded,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) epochs: Vec<(Span, EpochStatus)>,
    /// A node that this one cannot exchange data with.
    pub(crate) unreachable: Option<NodeId>,
    pub(crate) is_fit_to_replay: bool,
    pub(crate) cpu: Duration,
    pub(crate) outlook: Outlook,
    pub(crate) room: Room,
    pub(crate) handovers: Vec<Handover>,
}

/// How a worker stands with the replays of one series.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outlook {
    pub(crate) idle_cores: u32,
    pub(crate) costs: Costs,
    /// Whether it knows the pace of every replay that has a core.
    pub(crate) is_settled: bool,
    /// Until each replay is sealed, in descending order, and for no more of them than it has cores.
    pub(crate) ticks_left: Vec<u32>,
}

/// A worker's wish that these instructions be another's. If it names itself, it has sealed them
/// after all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub(crate) span: Span,
    pub(crate) to: NodeId,
    /// Ticks for each instruction, so that the next worker need not reach a dear stretch to know it.
    pub(crate) pace: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EpochStatus {
    pub(crate) replayed: u64,
    pub(crate) sealed: bool,
    /// If the worker dies now, these instructions may be why.
    pub(crate) at_hand: Option<Span>,
    /// How many passes have crossed it.
    pub(crate) crossings: u8,
    /// What became of the given attempt.
    pub(crate) failure: Option<(u32, Failure)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Findings {
    pub(crate) owner: Owner,
    pub(crate) epoch: Span,
    pub(crate) from: Cursor,
    pub(crate) page: Page,
    /// The pass left this epoch with nothing and has no seeds left, so no further epoch matters.
    pub(crate) ends_pass: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FrontierName {
    pub(crate) query: QueryId,
    pub(crate) pass: Pass,
    pub(crate) cut: InstructionCount,
}

/// Names one attempt to make a frontier. Two attempts may divide and pack it differently, so parts
/// fit together only under one stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) node: NodeId,
    pub(crate) number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartName {
    pub(crate) stamp: Stamp,
    pub(crate) index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub(crate) part: PartName,
    pub(crate) offset: u64,
}

/// A part counts only when all `len` bytes have come and they match the digest. A frontier is
/// complete only with its last part, and all before that under the same stamp.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) at: Resume,
    pub(crate) role: Role,
    pub(crate) len: u64,
    pub(crate) digest: [u8; 32],
    pub(crate) bytes: Bytes,
    /// No more will be sent until they are asked for.
    pub(crate) ends_answer: bool,
}

impl Stamp {
    /// No peer gives out the number 0.
    pub(crate) const NOBODY: Stamp = Stamp { node: NodeId(0), number: 0 };

    pub(crate) fn first_part(self) -> PartName {
        PartName { stamp: self, index: 0 }
    }
}

impl PartName {
    pub(crate) fn after(self, parts: usize) -> PartName {
        PartName { index: self.index + parts as u32, ..self }
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self.0 {
            Body::Findings(_) | Body::Piece { .. } => Lane::Bulk,
            // It opens the connection that the frontier will take, before the chain waits for that.
            Body::NotYet { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// The nodes that this may lead its receiver to call. A worker has no list of members, so the
    /// transport must tell it where they are.
    pub fn mentions(&self) -> BTreeSet<NodeId> {
        match &self.0 {
            Body::Orders(Orders { epochs, volunteers, .. }) => {
                let neighbours = epochs.iter().flat_map(|order| order.neighbours).flatten();
                neighbours.chain(volunteers.iter().map(|volunteer| volunteer.node)).collect()
            }
            Body::Report(Report { standing: Standing::Working(status), .. }) => {
                status.handovers.iter().map(|handover| handover.to).collect()
            }
            _ => BTreeSet::new(),
        }
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("writing to memory").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Message> {
        postcard::from_bytes(bytes).ok().filter(|Message(body)| body.is_well_formed())
    }
}

impl Body {
    /// What a peer relies on, so that a faulty node cannot make it hang or panic.
    fn is_well_formed(&self) -> bool {
        match self {
            Body::Orders(Orders { epochs, .. }) => are_in_order(epochs.iter().map(|one| one.span)),
            Body::Report(Report { standing: Standing::Working(status), .. }) => {
                are_in_order(status.epochs.iter().map(|epoch| epoch.0))
                    && status.handovers.iter().all(|handover| !handover.span.is_empty())
            }
            _ => true,
        }
    }
}

fn are_in_order(spans: impl Iterator<Item = Span> + Clone) -> bool {
    spans.clone().all(|span| !span.is_empty())
        && spans.is_sorted_by(|earlier, later| earlier.end <= later.start)
}
