//! Answers queries. One machine and a cluster node run this same engine, and differ only in their
//! [`Library`] and [`Transport`].
//!
//! All decisions are made by a `pipeline::Peer`. This crate gives it threads, ticks, memory, a
//! disk and messages.

mod allocator;
mod ceiling;
mod driver;
mod lender;
mod meter;
mod pool;
mod priority;
mod run;
mod shelf;
mod workshop;

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use contrail_query::{Policy, Query};
use contrail_recording::{Recording, RecordingId, Side};
use contrail_scheduler::{Admission, Extent, Job, Layout, Message, Owner, Series};
pub use contrail_scheduler::{
    EpochView, Failure, Fence, Lane, Leg, Load, Member, NodeId, Preference, Progress, QueryId,
};

use crate::driver::Driver;
pub use crate::{
    meter::{Phase, Statistics},
    run::Run,
};

/// Cheap to clone. It stops when the last clone and the last [`Run`] are dropped.
#[derive(Clone, Debug)]
pub struct Engine(Arc<Driver>);

#[derive(Clone, Debug)]
pub struct Config {
    pub cores: u32,
    /// For the whole process.
    pub memory_bytes: u64,
    /// Where summaries are kept when memory is full, and by [`Engine::save`]. Without it, those
    /// that a running query needs go to a temporary folder, and the others are dropped.
    pub cache: Option<PathBuf>,
    pub cache_bytes: u64,
    pub cores_per_query: u32,
    /// Cuts epochs at every multiple of this, in place of the planner's choice. No answer depends
    /// on it, which is what it is for checking.
    pub epoch_instructions: Option<u64>,
}

#[async_trait]
pub trait Library: Send + Sync {
    async fn open(&self, id: RecordingId) -> Result<Recording, contrail_recording::Error>;
}

/// Best effort, and never blocking: the engine repeats whatever is lost.
pub trait Transport: Send + Sync {
    /// Messages are at most [`MOST_MESSAGE_BYTES`], and never to the sender. The receiver must
    /// then be able to reach the sender, and the nodes that the message `mentions`.
    fn send(&self, to: NodeId, lane: Lane, message: Bytes, mentions: BTreeSet<NodeId>);
}

pub const MOST_MESSAGE_BYTES: usize = 2 << 20;

/// A hash of the engine's source. Engines may exchange messages and summaries only if theirs agree.
pub const EDITION: &str = env!("CONTRAIL_EDITION");

impl Engine {
    /// Must be called within a multi-threaded tokio runtime.
    pub fn start(
        id: NodeId,
        config: Config,
        library: Arc<dyn Library>,
        transport: Arc<dyn Transport>,
    ) -> io::Result<Engine> {
        Driver::start(id, config, library, transport).map(Engine)
    }

    /// An engine with no peers, for one recording.
    pub fn alone(config: Config, recording: Recording) -> io::Result<Engine> {
        let alone = Arc::new(Alone(recording));
        Engine::start(NodeId(0), config, alone.clone(), alone)
    }

    /// The members that [`Engine::set_members`] must include, for such a query to be coordinated.
    pub fn preference(&self, recording: RecordingId, policy: Policy) -> Preference {
        Preference::new(Series { recording: recording.0, policy }, self.0.config.cores_per_query)
    }

    pub fn set_members(&self, members: Vec<Member>) {
        self.0.with_peer(|peer| peer.set_members(members));
    }

    /// For a node whose process is known to be gone.
    pub fn bury(&self, node: NodeId) {
        self.0.with_peer(|peer| peer.bury(node));
    }

    /// For a node that has just been found silent. New queries will not wait for it.
    pub fn doubt(&self, node: NodeId) {
        self.0.with_peer(|peer| peer.doubt(node));
    }

    pub fn set_fit_to_replay(&self, is_fit: bool) {
        self.0.with_peer(|peer| peer.set_fit_to_replay(is_fit));
    }

    pub fn deliver(&self, from: NodeId, message: Bytes) {
        match Message::decode(&message) {
            Some(message) => self.0.with_peer(|peer| peer.receive(from, message)),
            None => tracing::warn!(%from, "ignoring a malformed message"),
        }
    }

    /// Coordinates a new query. Returns once its workers have made room for it.
    pub async fn admit(
        &self,
        id: QueryId,
        recording: RecordingId,
        query: Query,
    ) -> Result<Run, Failure> {
        self.ask(id, self.prepare(recording, query).await?).await
    }

    /// Like [`Engine::admit`] for a query of one source and one sink, but each row is a [`Leg`].
    pub async fn admit_trail(
        &self,
        id: QueryId,
        recording: RecordingId,
        query: Query,
    ) -> Result<Run, Failure> {
        let work = self.prepare(recording, query).await?;
        self.ask(id, work.map(|(job, layout)| (job.into_trail(), layout))).await
    }

    /// Takes over an acknowledged query, and gives its answer from the start. It is never refused,
    /// and reuses what the workers still hold. Each fence may be used once.
    pub async fn resume(
        &self,
        id: QueryId,
        fence: Fence,
        recording: RecordingId,
        query: Query,
    ) -> Result<Run, Failure> {
        let work = self.prepare(recording, query).await?;
        let work = work.map(|(job, layout)| (job, layout, Admission::Granted));
        Ok(Run::start(self.0.clone(), Owner { query: id, fence }, work))
    }

    /// Empty unless the query is being coordinated here.
    pub fn epochs(&self, query: QueryId) -> Vec<EpochView> {
        self.0.with_peer(|peer| peer.epochs(query))
    }

    pub async fn open(&self, id: RecordingId) -> Result<Recording, Failure> {
        self.0.library.open(id).await.map_err(failure)
    }

    /// Whether the scheduler has taken a tick in the last few seconds. It never waits for the scheduler.
    pub fn is_responsive(&self) -> bool {
        driver::lock(&self.0.ticked_at).elapsed() < std::time::Duration::from_secs(3)
    }

    pub fn statistics(&self) -> Statistics {
        self.0.statistics()
    }

    /// Keeps only the summaries that running queries may need.
    pub fn forget_summaries(&self) {
        self.0.with_peer(|peer| peer.forget_summaries());
    }

    /// Writes the summaries to the cache folder, if there is one, for a later engine to find.
    pub fn save(&self) -> io::Result<()> {
        self.0.shelf.save()
    }

    async fn ask(&self, id: QueryId, work: Option<(Job, Layout)>) -> Result<Run, Failure> {
        let work = work.map(|(job, layout)| (job, layout, Admission::Ask));
        let run = Run::start(self.0.clone(), Owner { query: id, fence: Fence(0) }, work);
        run.admitted().await?;
        Ok(run)
    }

    /// `None` if the answer is known to be empty.
    async fn prepare(
        &self,
        id: RecordingId,
        query: Query,
    ) -> Result<Option<(Job, Layout)>, Failure> {
        if query.sources.terms.len() + query.sinks.terms.len() > MOST_TERMS {
            return Err(Failure::OverBudget(format!("it has more than {MOST_TERMS} terms")));
        }
        if query.observed != contrail_query::Observed::Outputs {
            let refusal = "only --sequential answers about the state or about branches";
            return Err(Failure::Recording(refusal.into()));
        }
        let recording = self.open(id).await?;
        let (sources, sinks) = tokio::try_join!(
            recording.extent(Side::Inputs, &query.sources),
            recording.extent(Side::Outputs, &query.sinks),
        )
        .map_err(failure)?;
        let extent = |found: contrail_recording::Extent| Extent {
            span: found.span,
            events: found.events,
            bytes: found.bytes,
        };
        let job = sources
            .zip(sinks)
            .and_then(|ends| Job::new(id.0, query, extent(ends.0), extent(ends.1)));
        let layout = Layout {
            instructions: recording.facts().instructions,
            checkpoints: recording.checkpoints(),
            fixed_stride: self.0.config.epoch_instructions,
        };
        Ok(job.map(|job| (job, layout)))
    }
}

/// A query travels to its workers in one message, and a term takes up to 80 bytes.
const MOST_TERMS: usize = MOST_MESSAGE_BYTES / 100;

fn failure(error: contrail_recording::Error) -> Failure {
    let causes =
        std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    let reason = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
    if error.is_transient() { Failure::Unavailable(reason) } else { Failure::Recording(reason) }
}

struct Alone(Recording);

#[async_trait]
impl Library for Alone {
    async fn open(&self, id: RecordingId) -> Result<Recording, contrail_recording::Error> {
        (id == self.0.id()).then(|| self.0.clone()).ok_or(contrail_recording::Error::Missing)
    }
}

impl Transport for Alone {
    fn send(&self, to: NodeId, _lane: Lane, _message: Bytes, _mentions: BTreeSet<NodeId>) {
        unreachable!("an engine with no members sent to {to}");
    }
}
