//! How queries find the graph of a run that is linked as a stream.

use std::{fmt::Debug, sync::Arc};

use async_trait::async_trait;
use contrail_graph::link::stream::StoredRoot;
use contrail_machine::{InstructionCount, Span};
use contrail_query::Policy;
use contrail_recording::{Lineage, Recording, RecordingId};
use contrail_scheduler::Failure;
use tokio_util::task::AbortOnDropHandle;

use super::StreamId;
use crate::{driver::Driver, graphs::Lookup};

/// A query always waits for a follower that is this near: half a minute at the design's rate.
const AWAITED_INSTRUCTIONS_MIN: u64 = 1 << 32;
/// Beyond that it waits if the follower has at most this many times as much to replay as each core
/// of its own passes would. Other workers help a follower that is so far behind, and all later queries gain.
const AWAITED_FACTOR: u64 = 4;

/// Where the tips of streams are published.
#[async_trait]
pub trait Streams: Send + Sync {
    /// What is published. It may be a little out of date, but only if it reaches `end` all the same.
    /// `None` if the run is not linked so.
    async fn view(
        &self,
        id: StreamId,
        end: InstructionCount,
    ) -> Result<Option<StreamView>, Failure>;
    /// Has `length` linked. Returns once the tip has reached `end`, or seems not to be coming.
    async fn await_tip(&self, id: StreamId, length: RecordingId, end: InstructionCount);
    /// For a root that cannot be read. The run is linked anew, unless its follower has replaced that root and may have
    /// deleted its objects. Either way, later views have another root, or none.
    async fn report_unreadable(&self, id: StreamId, view: &StreamView) -> Result<(), Failure>;
}

#[derive(Clone, Debug)]
pub struct StreamView {
    pub root: Option<StoredRoot>,
    /// Differs once the run has been linked anew.
    pub generation: u32,
    /// Is greater for each later root.
    pub revision: i64,
    /// False if its follower has given up.
    pub can_grow: bool,
    /// No object of the root is deleted while this lives.
    pub hold: Arc<dyn Debug + Send + Sync>,
}

/// A length's stream, as one query has found it.
#[derive(Clone, Debug)]
pub(crate) struct Followed {
    pub(crate) id: StreamId,
    pub(crate) view: StreamView,
    /// What the length has of its run.
    length: Span,
}

impl Followed {
    pub(crate) async fn find(
        driver: &Driver,
        length: &Recording,
        lineage: Option<Lineage>,
        policy: Policy,
    ) -> Result<Option<Followed>, Failure> {
        let (Some(lineage), Some(streams)) = (lineage, driver.library.streams()) else {
            return Ok(None);
        };
        let Some(&start) = length.checkpoints().first() else { return Ok(None) };
        let id = StreamId { run: lineage.run, policy };
        let length = Span { start, end: length.facts().instructions };
        Ok(streams.view(id, length.end).await?.map(|view| Followed { id, view, length }))
    }

    /// Ends once the tip has all of the length that comes before `end`, or seems not to be coming.
    pub(crate) fn await_tip(
        &self,
        driver: &Driver,
        length: RecordingId,
        end: InstructionCount,
    ) -> AbortOnDropHandle<()> {
        let (library, id, end) = (driver.library.clone(), self.id, end.min(self.length.end));
        AbortOnDropHandle::new(driver.runtime.spawn(async move {
            if let Some(streams) = library.streams() {
                streams.await_tip(id, length, end).await;
            }
        }))
    }

    /// See [`Streams::report_unreadable`].
    pub(crate) async fn report_unreadable(&self, driver: &Driver) -> Result<(), Failure> {
        let streams = driver.library.streams().expect("the view has come from there");
        streams.report_unreadable(self.id, &self.view).await
    }

    pub(crate) fn has_whole_length(&self) -> bool {
        self.root_for(self.length).is_some()
    }

    /// The root, if it answers every query whose sources and sinks are within `span`.
    pub(crate) fn root_for(&self, span: Span) -> Option<&StoredRoot> {
        let (start, root) = (span.start.max(self.length.start), self.view.root.as_ref()?);
        (root.span.start <= start && span.end.min(self.length.end) <= root.span.end).then_some(root)
    }

    /// For a query within `span`, whose own passes would have so many cores. It is [`Lookup::Coming`] if waiting
    /// for the follower should be quicker than those. `None` if the graph begins too late.
    pub(crate) async fn look_up(&self, driver: &Driver, span: Span, cores: u32) -> Option<Lookup> {
        if let Some(root) = self.root_for(span) {
            return Some(match driver.graphs.open_root(self.id.key(), root).await {
                Ok(graph) => Lookup::Linked(graph),
                // Planning again shows whether the root has only been replaced.
                Err(Failure::Graph(_)) => Lookup::Coming,
                Err(_) => Lookup::Unknown,
            });
        }
        self.has_start_of(span).then(|| match self.view.can_grow {
            true if self.is_near(span, cores) => Lookup::Coming,
            true => Lookup::Absent,
            false => Lookup::Unknown,
        })
    }

    /// Whether the follower should reach the end of `span` before passes over it would, on so many cores.
    pub(crate) fn is_near(&self, span: Span, cores: u32) -> bool {
        let own_share = span.len() / u64::from(cores.max(1));
        let most = AWAITED_INSTRUCTIONS_MIN.max(own_share.saturating_mul(AWAITED_FACTOR));
        self.view.can_grow
            && self.has_start_of(span)
            && span.end.0.saturating_sub(self.linked().end.0) <= most
    }

    fn has_start_of(&self, span: Span) -> bool {
        self.linked().start <= span.start.max(self.length.start)
    }

    fn linked(&self) -> Span {
        let unlinked = Span { end: self.length.start, ..self.length };
        self.view.root.as_ref().map_or(unlinked, |root| root.span)
    }
}
