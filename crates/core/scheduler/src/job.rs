//! A query, with what has been decided about how to answer it.

use contrail_machine::Span;
use contrail_passes::Pass;
use contrail_query::{Grain, Policy, Query};
use serde::{Deserialize, Serialize};

use crate::Sealed;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub series: Series,
    pub query: Query,
    sources: Span,
    sinks: Span,
    strategy: Strategy,
    is_narrow: bool,
}

/// The summaries of one recording under one policy, which all its queries can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Series {
    /// The hash that names the recording.
    pub recording: [u8; 32],
    pub policy: Policy,
}

/// Where a selector's bytes lie, and roughly how many there are.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// Must cover the call of every selected event.
    pub span: Span,
    pub events: u64,
    pub bytes: u64,
}

/// Where a wide query waits for its turn, by when its answer is expected. A window must not wait
/// behind all-to-all queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Queue {
    Minutes,
    Hour,
}

/// Why a query has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("there is no room for another query now")]
    Busy,
    #[error("another coordinator has taken over the query")]
    Superseded,
    /// Worth trying again.
    #[error("the recording cannot be reached: {0}")]
    Unavailable(String),
    /// The recording is damaged, or its replay diverges.
    #[error("{0}")]
    Recording(String),
    #[error("the query does not fit its budget: {0}")]
    OverBudget(String),
    #[error("the query keeps crashing its workers: {0}")]
    Crashed(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Strategy {
    Backward,
    Forward,
    PruneThenForward,
    Trail,
}

/// An end with at most this many identities is narrow. A backward pass can report nothing until
/// it is over, and then gathers each row from every epoch, so it suits only a few sinks: a
/// handful of replies at byte grain, or some seconds' worth at event grain.
const NARROW: u64 = 16_384;
/// A query about no more events than this, at one of its ends, is one that somebody sits and waits for.
const FEW_EVENTS: u64 = 16;

impl Job {
    /// `None` if no source comes before a sink, so that the answer is empty.
    pub fn new(recording: [u8; 32], query: Query, sources: Extent, sinks: Extent) -> Option<Job> {
        let [source_ids, sink_ids] = [sources, sinks].map(|extent| match query.grain {
            Grain::Byte => extent.bytes,
            Grain::Event => extent.events,
        });
        let strategy = match source_ids.min(sink_ids) {
            fewest if fewest > NARROW => Strategy::PruneThenForward,
            _ if sink_ids <= source_ids => Strategy::Backward,
            _ => Strategy::Forward,
        };
        let series = Series { recording, policy: query.policy };
        let is_narrow = sources.events.min(sinks.events) <= FEW_EVENTS
            && strategy != Strategy::PruneThenForward;
        let job =
            Job { series, query, sources: sources.span, sinks: sinks.span, strategy, is_narrow };
        (!job.span().is_empty()).then_some(job)
    }

    /// For one source and one sink: each row is then a [`Leg`](crate::Leg) of a path between them.
    pub fn into_trail(self) -> Job {
        Job { strategy: Strategy::Trail, ..self }
    }

    /// Whether `pass` follows a single location.
    pub(crate) fn follows(&self, pass: Pass) -> bool {
        self.strategy == Strategy::Trail && pass.is_forward()
    }

    /// Whether a frontier may cross an epoch a part at a time. A trail chooses from the whole of one.
    /// Going forward under `index`, every batch would sweep most of the graph with its own labels.
    /// Summaries on the disk would be read again for every part.
    pub(crate) fn may_overlap_at(&self, pass: Pass, epoch: &dyn Sealed) -> bool {
        let is_dense = pass.is_forward() && self.series.policy == Policy::Index;
        !self.follows(pass) && !is_dense && epoch.is_in_memory()
    }

    /// The only part of the run that can matter.
    pub fn span(&self) -> Span {
        Span { start: self.sources.start, end: self.sinks.end }
    }

    pub fn passes(&self) -> &'static [Pass] {
        match self.strategy {
            Strategy::Backward => &[Pass::Backward],
            Strategy::Forward => &[Pass::Forward],
            Strategy::PruneThenForward | Strategy::Trail => &[Pass::Prune, Pass::Forward],
        }
    }

    pub(crate) fn is_wide(&self) -> bool {
        self.strategy == Strategy::PruneThenForward
    }

    /// `None` unless it is wide.
    pub(crate) fn queue(&self) -> Option<Queue> {
        let fills_span = |end: Span| end.len() > self.span().len() / 2;
        let is_vast = fills_span(self.sources) && fills_span(self.sinks);
        let has_an_hour = is_vast || self.series.policy == Policy::Index;
        self.is_wide().then_some(if has_an_hour { Queue::Hour } else { Queue::Minutes })
    }

    /// Whether its answer is expected within seconds, so that its work goes before all other.
    pub(crate) fn is_urgent(&self) -> bool {
        self.is_narrow && self.series.policy != Policy::Index
    }

    /// The pass that carries identities, and finds the answer.
    pub(crate) fn last_pass(&self) -> Pass {
        self.passes()[self.passes().len() - 1]
    }

    /// Covers the events at which a pass starts.
    pub(crate) fn seeds(&self, pass: Pass) -> Span {
        if pass.is_forward() { self.sources } else { self.sinks }
    }

    /// Whether `epoch` has any of the events at which the last pass ends, or a leg of a trail.
    pub(crate) fn may_find_in(&self, epoch: Span) -> bool {
        let events = if self.last_pass().is_forward() { self.sinks } else { self.sources };
        epoch.overlaps(events) || self.strategy == Strategy::Trail
    }

    /// Whether a pass has any seeds left once it has crossed `epoch`.
    pub(crate) fn has_seeds_beyond(&self, pass: Pass, epoch: Span) -> bool {
        if pass.is_forward() {
            self.sources.end > epoch.end
        } else {
            self.sinks.start < epoch.start
        }
    }
}
