//! Answers queries. One machine and a cluster node run this same engine, and differ only in their
//! [`Library`] and [`Transport`].
//!
//! Every decision is made by a [`contrail_scheduler::Peer`]. This crate carries those out: it gives
//! the peer ticks and messages, runs its tasks in executor processes, and keeps their files.
//! All but the module `child` runs in the front process, so the engine runs no guest there.

mod allowance;
mod calls;
mod child;
mod driver;
mod ends;
mod expired_sources;
mod files;
mod graph_cache;
mod graph_reads;
#[cfg(test)]
mod graph_reads_tests;
mod graph_state;
mod graphs;
mod inspection;
mod jobs;
mod overflow;
mod plan;
mod planner_thread;
mod probe;
mod protocol;
mod run;
mod seal;
mod seeds;
mod stalls;
mod statistics;
mod stream;
mod summary_names;
mod task;
mod task_files;
mod task_reads;
#[cfg(test)]
mod task_tests;
mod trace;

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
pub use contrail_disk::DiskCache;
pub use contrail_executor::Launcher;
pub use contrail_graph::{
    FORMAT_VERSION as GRAPH_FORMAT_VERSION, RULES_VERSION as GRAPH_RULES_VERSION,
    link::stream::Tip,
    read::{Route, Stay},
};
pub use contrail_jit::{is_native_code_off, turn_native_code_off};
pub use contrail_plans::{Choice, Leg, PlanStatus};
use contrail_plans::{Method, Scouting};
use contrail_query::{Policy, Query};
use contrail_recording::{Lineage, Recording, RecordingId};
use contrail_scheduler::Message;
pub use contrail_scheduler::{
    Admission, BlobId, Class, EpochView, Failure, Load, Member, NodeId, NodeSize, Preference,
    Progress, QueryId, StoreAccess, UserId,
};
use object_store::ObjectStore;

pub use crate::{
    child::{serve, serve_with},
    files::{graph_folder, temporary_folder},
    graph_reads::GraphStatistics,
    graph_state::GraphState,
    graphs::folder as stored_graph_folder,
    inspection::{AsJson, Findings, HeldGraph, Inspection, InspectionError, Inspector, Site},
    plan::Plan,
    run::{Monitor, Run},
    seal::Trust,
    seeds::SCOUT_FROM_INSTRUCTIONS,
    statistics::{Fate, SeriesStatistics, Statistics, TaskStatistics},
    stream::{Advance, Goal, Halt, Stream, StreamId, StreamView, Streams},
};
use crate::{driver::Driver, jobs::Prepared, planner_thread::News};

/// Cheap to clone. It stops when the last clone and the last [`Run`] are dropped.
#[derive(Clone, Debug)]
pub struct Engine(Arc<Driver>, UserId);

#[derive(Clone, Debug)]
pub struct Config {
    pub cores: u32,
    /// For the engine and all its executors together.
    pub memory_bytes: u64,
    /// Where summaries are kept, also for later engines. Without it they are temporary files.
    // A node has one. A command has none without `--cache`, beside which are the gain, the cost and
    // when to give it. The figures are from `journal/questions.md`.
    pub cache: Option<PathBuf>,
    /// What summaries may take once no query is using them. In [`Engine::local`] it bounds the cache at all times.
    pub cache_bytes: u64,
    /// What pages of linked graphs may take of the same disk. None are needed if the store is local.
    pub graph_cache_bytes: u64,
    /// Whose graphs and cached summaries are used. All others are ignored.
    pub trust: Trust,
    pub cores_per_query: u32,
    /// Cuts epochs at every multiple of this, in place of the planner's choice. No answer depends
    /// on it, which is what it is for checking.
    // Off unless a setting or a flag gives it, since the planner fits its cuts to the work. No gain
    // in speed was measured, and no journal entry covers it.
    pub epoch_instructions: Option<u64>,
    /// A query whose span is shorter has no scouts. No answer depends on it.
    pub scout_from_instructions: u64,
    /// A narrow query whose summaries would take more streams blocks, as it does if they would not fit the disks.
    pub summary_bytes_per_query: u64,
    /// Must start a process, or a thread, that calls [`serve`].
    pub launcher: Launcher,
}

/// Whether a query may use the linked graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    #[default]
    GraphIfLinked,
    /// The query's own passes, over what scouts log or over the summaries of a replay.
    Replay,
}

/// For whom a recording is opened.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub user: UserId,
    /// Work that has been accepted waits for room, where other work is refused.
    pub admission: Admission,
}

#[derive(Clone, Debug)]
pub enum Objects {
    /// Those that its manifest names.
    Of(Recording),
    /// A store that has no others.
    All(Arc<dyn ObjectStore>),
}

#[async_trait]
pub trait Library: Send + Sync {
    /// It may count against `asker` until it is dropped, so hold it briefly.
    async fn open(
        &self,
        id: RecordingId,
        asker: Asker,
    ) -> Result<Recording, contrail_recording::Error>;
    /// What a task's executor may read of the recording.
    async fn objects(&self, id: RecordingId) -> Result<Objects, contrail_recording::Error> {
        let asker = Asker { user: UserId::default(), admission: Admission::Granted };
        self.open(id, asker).await.map(Objects::Of)
    }
    /// `None` unless the recording is a length of a growing run.
    async fn lineage(&self, id: RecordingId) -> Result<Option<Lineage>, Failure>;
    /// Where the linked graphs of a recording, or of a [run](Lineage::run), are kept. `None` if it has no such place.
    fn graph_store(&self, id: RecordingId) -> Option<Arc<dyn ObjectStore>>;
    /// `None` if its growing runs are not linked as streams.
    fn streams(&self) -> Option<&dyn Streams> {
        None
    }
    /// What the library keeps on the engine's disk, if anything.
    fn disk_cache(&self) -> Option<&dyn DiskCache> {
        None
    }
}

#[async_trait]
pub trait Transport: Send + Sync {
    /// Best effort, and never blocking: the scheduler repeats whatever is lost. A message is never
    /// to the sender. Its receiver must then be able to reach the sender and the nodes it `mentions`.
    fn send(&self, to: NodeId, message: Bytes, mentions: BTreeSet<NodeId>);
    /// Calls [`Engine::read_blob`] on another node.
    async fn read_blob(
        &self,
        from: NodeId,
        blob: BlobId,
        item: Option<u32>,
        offset: u64,
    ) -> io::Result<Option<Bytes>>;
}

/// A hash of the engine's source. Engines may exchange messages and files only if theirs agree.
pub const EDITION: &str = env!("CONTRAIL_EDITION");

/// Ranges differ in cost, and the readers of half of them at a time are to keep every core busy.
const RANGE_CORES_FACTOR: f64 = 2.0;

impl Engine {
    /// Must be called within a multi-threaded tokio runtime.
    pub fn start(
        id: NodeId,
        config: Config,
        library: Arc<dyn Library>,
        transport: Arc<dyn Transport>,
    ) -> io::Result<Engine> {
        Driver::start(id, config, library, transport, u64::MAX)
            .map(|driver| Engine(driver, UserId::default()))
    }

    /// An engine with no peers, for one recording.
    pub fn local(
        config: Config,
        recording: Recording,
        graph_store: Option<Arc<dyn ObjectStore>>,
    ) -> io::Result<Engine> {
        let local = Arc::new(Local { recording, graph_store });
        let summary_bytes_max = if config.cache.is_some() { config.cache_bytes } else { u64::MAX };
        Driver::start(NodeId(0), config, local.clone(), local, summary_bytes_max)
            .map(|driver| Engine(driver, UserId::default()))
    }

    /// The same engine, with its jobs on this user's account. Users share the cores and the places for jobs.
    pub fn for_user(&self, name: &str) -> Engine {
        Engine(self.0.clone(), UserId(protocol::hash(name.as_bytes()) as u64))
    }

    pub fn user(&self) -> UserId {
        self.1
    }

    fn asker(&self, admission: Admission) -> Asker {
        Asker { user: self.1, admission }
    }

    /// Starts a new query. Returns once it has been admitted.
    pub async fn admit(
        &self,
        id: QueryId,
        recording: RecordingId,
        query: Query,
        source: Source,
    ) -> Result<Run, Failure> {
        self.plan(recording, query, source).await?.start(id).admitted().await
    }

    /// Like [`Engine::admit`] for a query that selects a `fraction` of a larger one's sinks. Each part
    /// of a read goes through the graph's history again, so ranges that are read side by side are cut
    /// into few more parts than the whole would be.
    pub async fn admit_range(
        &self,
        id: QueryId,
        recording: RecordingId,
        query: Query,
        fraction: f64,
        source: Source,
        admission: Admission,
    ) -> Result<Run, Failure> {
        let all = self.0.cores_for_query();
        let cores = (f64::from(all) * fraction * RANGE_CORES_FACTOR).ceil() as u32;
        let prepared = Prepared::for_cores(
            &self.0,
            (recording, self.asker(admission)),
            query,
            source,
            cores.min(all),
        );
        Run::start(self, (id, 0), prepared.await?, admission).admitted().await
    }

    /// Like [`Engine::admit`] for a query of one source and one sink, but each row is a [`Leg`].
    pub async fn admit_trail(
        &self,
        id: QueryId,
        recording: RecordingId,
        query: Query,
    ) -> Result<Run, Failure> {
        let mut prepared = Prepared::query(
            &self.0,
            (recording, self.asker(Admission::Ask)),
            query,
            Source::Replay,
        )
        .await?;
        if let Some(Prepared { own_passes, .. }) = &mut prepared {
            (own_passes.method, own_passes.scouting) = (Method::Trail, Scouting::TooWide);
            // A job that moves to hubs becomes an ordinary pass, which gives rows and no trail.
            own_passes.hubs = contrail_plans::Hubs::Off;
        }
        Run::start(self, (id, 0), prepared, Admission::Ask).admitted().await
    }

    /// Takes over an acknowledged query, and gives its answer from the start. It is never refused,
    /// and reuses the summaries that workers still hold. Runs of an earlier `attempt` fail as superseded.
    /// If the query `is_suspect` of stopping nodes, it begins on two.
    pub async fn resume(
        &self,
        id: QueryId,
        (attempt, is_suspect): (u32, bool),
        recording: RecordingId,
        query: Query,
        source: Source,
    ) -> Result<Run, Failure> {
        let mut prepared =
            Prepared::query(&self.0, (recording, self.asker(Admission::Granted)), query, source)
                .await?;
        if let Some(Prepared { own_passes, linked, .. }) = &mut prepared {
            linked.iter_mut().chain([own_passes]).for_each(|job| job.is_suspect = is_suspect);
        }
        Ok(Run::start(self, (id, attempt), prepared, Admission::Granted))
    }

    /// Runs each inspection as a task of its own. Returns once they have been admitted together.
    pub async fn inspect<I: Inspection>(
        &self,
        recording: RecordingId,
        policy: Policy,
        inspections: &[I],
        admission: Admission,
    ) -> Result<Findings<I>, Failure> {
        let requests = inspections.iter().map(inspection::encode).collect();
        let job =
            jobs::inspect(&self.0, (recording, self.asker(admission)), policy, requests).await?;
        let run = Run::of_job(self, QueryId(rand::random()), job, admission);
        Ok(Findings::new(run.admitted().await?))
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// All lengths of a run share theirs. `None` if the recording has no place for derived objects, or that is not known now.
    pub async fn word_filters(&self, id: RecordingId) -> Option<contrail_recording::WordFilters> {
        let run =
            self.0.library.lineage(id).await.ok()?.map_or(id, |lineage| RecordingId(lineage.run));
        Some(self.0.config.trust.word_filters(self.0.library.graph_store(run)?))
    }

    /// What the store says of a recording's graph. `None` if it has not been linked.
    pub async fn graph(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<Option<GraphState>, Failure> {
        self.0.graphs.read_state(id, policy).await
    }

    /// Whether linking has anything to do. A graph that lacks an object is discarded on the way.
    pub async fn needs_link(&self, id: RecordingId, policy: Policy) -> Result<bool, Failure> {
        if self.0.library.graph_store(id).is_none() {
            return Err(Failure::Recording("this recording has no place for a graph".into()));
        }
        self.0.graphs.discard_if_incomplete((id, policy)).await;
        Ok(self.graph(id, policy).await?.is_none())
    }

    /// Starts linking, and returns once that has been admitted. The run has no text, and ends when
    /// the store has the graph or the verdict that it is too large.
    pub async fn admit_link(
        &self,
        id: QueryId,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Run, Failure> {
        self.start_link(id, recording, policy, Admission::Ask, false).await?.admitted().await
    }

    /// The same for a link that nobody waits for. It is refused while a few like it are under way, and gives way to
    /// the others.
    pub async fn admit_unasked_link(
        &self,
        id: QueryId,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Run, Failure> {
        self.start_link(id, recording, policy, Admission::Ask, true).await?.admitted().await
    }

    /// Takes over a link. Its planner keeps the work for a few seconds after the last node that
    /// wanted it has fallen silent, so a prompt successor loses nothing.
    pub async fn resume_link(
        &self,
        id: QueryId,
        recording: RecordingId,
        policy: Policy,
        is_unasked: bool,
    ) -> Result<Run, Failure> {
        self.start_link(id, recording, policy, Admission::Granted, is_unasked).await
    }

    async fn start_link(
        &self,
        id: QueryId,
        recording: RecordingId,
        policy: Policy,
        admission: Admission,
        is_unasked: bool,
    ) -> Result<Run, Failure> {
        let mut job = jobs::link(&self.0, (recording, self.asker(admission)), policy).await?;
        job.is_unasked = is_unasked;
        if !self.needs_link(recording, policy).await? {
            return Ok(Run::idle(self, id));
        }
        Run::of_link(self, id, job, admission)
    }

    /// Deletes a graph, or the verdict that it is too large.
    pub async fn unlink(&self, id: RecordingId, policy: Policy) -> Result<(), Failure> {
        self.0.graphs.delete((id, policy)).await
    }

    /// Deletes the results that a link has kept in the store. Publishing does that too.
    pub async fn delete_saved_results(
        &self,
        id: RecordingId,
        policy: Policy,
    ) -> Result<(), Failure> {
        self.0.graphs.delete_saved((id, policy)).await
    }

    /// For accepted work. It waits for room, and counts against the user until it is dropped.
    /// So drop it before waiting for a job.
    pub async fn open(&self, id: RecordingId) -> Result<Recording, Failure> {
        self.0.library.open(id, self.asker(Admission::Granted)).await.map_err(failure)
    }

    /// The members that [`Engine::set_members`] must include, for such a query to run.
    pub async fn preference(
        &self,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Preference, Failure> {
        let series = jobs::series(recording, self.0.library.lineage(recording).await?, policy);
        Ok(Preference::new(series, self.0.config.cores_per_query))
    }

    /// `absent` has the sizes of the nodes that have lately left, and may be restarting.
    pub fn set_members(&self, members: Vec<Member>, absent: &[NodeSize]) {
        self.0.with_peer(|peer| peer.set_members(members, absent));
    }

    pub fn size(&self) -> NodeSize {
        self.0.with_peer(|peer| peer.size())
    }

    /// The members that this node's jobs prefer, and that it must therefore keep knowing.
    pub fn active_preferences(&self) -> Vec<Preference> {
        self.0.with_peer(|peer| peer.active_preferences())
    }

    /// For a node that is dead or has just been found silent. No query will wait for it.
    pub fn suspect(&self, node: NodeId) {
        self.0.with_peer(|peer| peer.suspect(node));
        self.0.planners.tell(News::Suspect(node));
    }

    pub fn set_store_access(&self, access: StoreAccess) {
        self.0.with_peer(|peer| peer.set_store_access(access));
    }

    /// While it is, queries do without their graphs where summaries are at hand.
    pub fn set_store_is_down(&self, is_down: bool) {
        self.0.store_is_down.send_replace(is_down);
    }

    pub fn deliver(&self, from: NodeId, message: Bytes) {
        match Message::decode(&message) {
            Some(message) => self.0.deliver(from, message),
            None => tracing::warn!(%from, "ignoring a malformed message"),
        }
    }

    /// The next bytes of one of this node's files, at most a few megabytes. `None` if it is gone.
    pub async fn read_blob(&self, blob: BlobId, item: Option<u32>, offset: u64) -> Option<Bytes> {
        self.0.files.read_piece(blob, item, offset).await
    }

    /// Whether the scheduler has taken a tick in the last few seconds. It never waits for the scheduler.
    pub fn is_responsive(&self) -> bool {
        self.0.is_responsive()
    }

    pub fn statistics(&self) -> Statistics {
        Statistics { graphs: self.0.graphs.reads.statistics(), ..self.0.statistics() }
    }

    /// Keeps only the summaries that running queries may need, and nothing of any graph.
    pub fn forget_cached(&self) {
        self.0.graphs.forget_cached();
        self.0.with_peer(|peer| peer.forget_summaries());
    }

    /// Ends the executors, and waits until they and the unwanted files are gone.
    pub async fn shut_down(self) {
        self.0.shut_down().await;
    }
}

/// What it means to a job that its recording cannot be read.
pub fn failure(error: contrail_recording::Error) -> Failure {
    let reason = with_causes(&error);
    match error {
        contrail_recording::Error::NoRoom => Failure::Busy,
        _ if error.is_transient() => Failure::Unavailable(reason),
        _ => Failure::Recording(reason),
    }
}

fn with_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

/// For locks whose contents stay valid even if a holder panics.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

struct Local {
    recording: Recording,
    graph_store: Option<Arc<dyn ObjectStore>>,
}

#[async_trait]
impl Library for Local {
    async fn open(
        &self,
        id: RecordingId,
        _: Asker,
    ) -> Result<Recording, contrail_recording::Error> {
        let is_known = id == self.recording.id();
        is_known.then(|| self.recording.clone()).ok_or(contrail_recording::Error::Missing)
    }

    async fn lineage(&self, _: RecordingId) -> Result<Option<Lineage>, Failure> {
        Ok(None)
    }

    fn graph_store(&self, _: RecordingId) -> Option<Arc<dyn ObjectStore>> {
        self.graph_store.clone()
    }
}

#[async_trait]
impl Transport for Local {
    fn send(&self, to: NodeId, _message: Bytes, _mentions: BTreeSet<NodeId>) {
        unreachable!("an engine with no members sent to {to}");
    }

    async fn read_blob(
        &self,
        from: NodeId,
        _: BlobId,
        _: Option<u32>,
        _: u64,
    ) -> io::Result<Option<Bytes>> {
        unreachable!("an engine with no members read from {from}");
    }
}
