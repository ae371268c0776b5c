//! The scheduler's decisions, as it reports them to the log, to traces and to the simulation.

use std::time::Duration;

use contrail_machine::Span;
use serde::{Deserialize, Serialize};

use crate::{Class, Failure, NodeId, Reads, TaskId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    // Decided by a client.
    PlannerChosen {
        node: NodeId,
    },

    // Decided by a planner.
    Admitted {
        class: Class,
        workers: usize,
    },
    Refused {
        class: Class,
    },
    Reclassified {
        class: Class,
    },
    /// What the job's plan has decided, in its own words.
    PlanDecided {
        what: String,
    },
    /// The query has turned from its scouts, which had cost this much.
    ScoutsGivenUp {
        cpu: Duration,
    },
    Planned {
        span: Span,
        epochs: usize,
    },
    Assigned {
        task: TaskId,
        name: String,
        span: Option<Span>,
        worker: NodeId,
    },
    /// `ran` is the time since the worker last started the task, and `problem` why it failed if it did.
    Ended {
        task: TaskId,
        ran: Duration,
        cpu: Duration,
        reads: Reads,
        /// What a replay has sealed, which a split makes less than it was assigned.
        sealed: Option<Span>,
        problem: Option<String>,
    },
    /// The task is no longer wanted, or its worker is lost.
    Withdrawn {
        task: TaskId,
        cpu: Duration,
        reads: Reads,
        sealed: Option<Span>,
    },
    /// The worker is asked to leave `tail` to this many idle cores.
    Split {
        worker: NodeId,
        tail: Span,
        cores: usize,
    },
    /// A replay that waits or stands still is started again on an idle core.
    Moved {
        worker: NodeId,
        span: Span,
    },
    /// `room_bytes` is what the worker then offered the series.
    Evicted {
        room_bytes: u64,
        worker: NodeId,
        span: Span,
    },
    WorkerJoined {
        worker: NodeId,
    },
    WorkerLost {
        worker: NodeId,
        reason: String,
    },
    /// The rest of the run cannot add to the answer.
    PassEnded {
        remaining: Span,
    },
    Completed {
        bytes: u64,
    },
    Failed {
        failure: Failure,
    },

    // Decided by a worker.
    Preempted {
        task: TaskId,
        memory_bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceEntry {
    /// Since the job reached its planner, by [`Peer::set_trace_time`](crate::Peer).
    pub at: Duration,
    pub event: Event,
}

impl Event {
    /// Whether a job has many of these when nothing is wrong.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Event::Assigned { .. }
                | Event::Ended { problem: None, .. }
                | Event::Withdrawn { .. }
                | Event::Evicted { .. }
                | Event::Planned { .. }
                | Event::PlannerChosen { .. }
        )
    }
}
