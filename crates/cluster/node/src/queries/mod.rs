//! A query's life on the cluster: saved, owned, taken over, answered, and at last forgotten. Begin
//! at [`state`] for what can become of it, and at [`submit`] for how it starts.
//!
//! etcd says who coordinates a query, and nothing else does. Every other signal, such as a lease
//! running out or a connection being refused, only prompts somebody to try a fenced write. Two
//! coordinators may therefore overlap, which is harmless: they produce the same text.

mod across;
mod answer_room;
mod attempt;
mod broken_rows;
mod calendar;
mod coordinator;
mod door;
#[cfg(test)]
mod door_tests;
mod failures;
#[cfg(test)]
mod faulty_store;
mod flow_steps;
mod kept_steps;
mod key_checks;
#[cfg(test)]
pub(crate) mod late_link_tests;
mod later_lengths;
mod leases;
#[cfg(test)]
mod ledger_tests;
mod links;
mod local;
#[cfg(test)]
mod local_tests;
mod members;
mod on_demand;
mod owed_answers;
mod quarantine;
mod query_store;
#[cfg(test)]
mod query_store_tests;
mod quick;
mod ranges;
mod reads;
mod reaper;
mod record;
mod record_format;
mod relay;
mod rest;
mod results;
mod saves;
mod setbacks;
mod shared_reads;
mod shares;
mod sinks;
mod state;
#[cfg(test)]
mod state_tests;
mod status_view;
mod submit;
mod takeover;
mod traces;
mod work;
mod writer_memory;
mod writing;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_answers::{PartStore, SpareParts};
use contrail_api::{
    ApiError, EpochList, ErrorCode, JobKind, NodeLoad, Progress, QueryFilter, QueryStatus, Token,
};
use contrail_catalog::{Catalog, QUERIES_PREFIX};
use contrail_engine::{BlobId, Engine, NodeId, QueryId};
use contrail_etcd::Etcd;
use contrail_peers::{Dialer, Host, PeerId, Piece, Roster};
use contrail_recording::RecordingId;
use contrail_settings::Limits;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use moka::future::Cache;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use self::across::{SavedAcross, flow_error};
use self::answer_room::AnswerSizes;
use self::attempt::{Attempt, Feed};
use self::broken_rows::BrokenRows;
use self::door::Door;
use self::flow_steps::OverflowingFlows;
use self::key_checks::KeyChecks;
use self::leases::Leases;
use self::links::WaitingLinks;
pub(crate) use self::local::LocalQueries;
use self::quarantine::Quarantine;
pub(crate) use self::query_store::{
    DivisionEntry, JobCopier, JobEntry, PAGE_MEMORY_BYTES, lost_jobs, restore_jobs, unknown_query,
};
use self::query_store::{QuerySnapshot, QueryStore};
use self::quick::QuickMemory;
use self::record::{Job, Record};
pub(crate) use self::record::{Question, new_id, unix_milliseconds};
use self::saves::Saves;
use self::shared_reads::SharedReads;
pub(crate) use self::sinks::Division;
use self::state::Outcome;
pub(crate) use self::status_view::load_of;
pub(crate) use self::submit::{COORDINATED_MAX, busy};
pub(crate) use self::work::explain as api_error;
use crate::access::{Origin, REMEMBERED_MAX};
use crate::group_commit::GroupCommit;
use crate::health::Health;
use crate::ledger::{Keeper, Ledger};
use crate::metrics::QueryMetrics;
use crate::quota::Quotas;
use crate::stored::unavailable;
use crate::tokens::Tokens;

/// How often a change is tried when others keep changing the same keys.
const CONFLICTS_MAX: usize = 32;
/// How long a status waits for a coordinator's progress before it goes without.
const INSPECTION_TIMEOUT: Duration = Duration::from_millis(700);

pub(crate) struct Queries {
    etcd: Etcd,
    query_store: QueryStore,
    leases: Leases,
    door: Door,
    overflowing_flows: Arc<OverflowingFlows>,
    quick: QuickMemory,
    quick_commits: GroupCommit,
    saves: Saves,
    key_checks: KeyChecks,
    origins: Cache<QueryId, Origin>,
    statuses: SharedReads<QueryId, Result<QueryStatus, ApiError>>,
    parts: Dependencies,
    /// What this node coordinates, or has just finished.
    attempts: Mutex<HashMap<QueryId, Arc<Attempt>>>,
    coordinators: TaskTracker,
    quarantine: Quarantine,
    answer_sizes: AnswerSizes,
    broken_rows: BrokenRows,
    waiting_links: WaitingLinks,
    /// Held while this node coordinates a query that may be killing its coordinators.
    suspect_slot: Arc<Semaphore>,
    /// Each takeover that is being saved holds a clone.
    takeovers_under_way: Arc<()>,
    lingering_room: Semaphore,
    pub(crate) metrics: QueryMetrics,
}

/// The rest of the node, as far as queries need it.
pub(crate) struct Dependencies {
    pub(crate) engine: Engine,
    pub(crate) roster: Arc<Roster>,
    pub(crate) dialer: Dialer,
    pub(crate) health: Arc<Health>,
    pub(crate) catalog: Catalog,
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) keeper: Keeper,
    pub(crate) streams: Arc<crate::streams::StreamRegistry>,
    pub(crate) tokens: Arc<Tokens>,
    pub(crate) spare_parts: SpareParts,
    /// For finished answers that stay in memory a little longer.
    pub(crate) lingering_bytes: u64,
    pub(crate) limits: Limits,
    pub(crate) quotas: Arc<Quotas>,
    /// Tells the coordinators to hand their queries over.
    pub(crate) leave: CancellationToken,
}

impl Queries {
    pub(crate) fn new(etcd: Etcd, parts: Dependencies) -> Arc<Queries> {
        let (metrics, quick_bytes) = (QueryMetrics::default(), parts.lingering_bytes / 4);
        let health = parts.health.clone();
        Arc::new(Queries {
            query_store: QueryStore::new(etcd.clone(), metrics.failed.clone())
                .with_ledger(parts.ledger.clone(), parts.catalog.clone()),
            leases: Leases::new(etcd.clone(), move || health.is_starved()),
            door: Door::default(),
            overflowing_flows: Arc::default(),
            quick: QuickMemory::new(quick_bytes),
            quick_commits: GroupCommit::start(etcd.clone()),
            saves: Saves::default(),
            key_checks: KeyChecks::start(etcd.clone()),
            origins: Cache::new(REMEMBERED_MAX),
            statuses: SharedReads::new(),
            etcd,
            lingering_room: Semaphore::new((parts.lingering_bytes - quick_bytes) as usize),
            parts,
            attempts: Mutex::default(),
            coordinators: TaskTracker::new(),
            quarantine: Quarantine::default(),
            answer_sizes: AnswerSizes::new(),
            broken_rows: BrokenRows::new(),
            waiting_links: WaitingLinks::default(),
            suspect_slot: Arc::new(Semaphore::new(1)),
            takeovers_under_way: Arc::default(),
            metrics,
        })
    }

    pub(crate) async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        let read = async {
            let (snapshot, progress) = self.look(id).await?;
            self.query_store.confirm_in_ledger(&snapshot).await?;
            let status = snapshot.record.status(id);
            Ok(QueryStatus { progress: status.progress.clone().or(progress), ..status })
        };
        self.statuses.read(id, read).await
    }

    pub(crate) async fn origin(&self, id: QueryId) -> Result<Origin, ApiError> {
        if let Some(known) = self.origins.get(&id).await {
            return Ok(known);
        }
        let origin = self.read(id).await?.record.origin();
        self.origins.insert(id, origin.clone()).await;
        Ok(origin)
    }

    /// Call it before a request about jobs goes by etcd. `key` is the request's idempotency key.
    pub(crate) async fn check_nothing_is_lost(
        &self,
        user: &str,
        key: Option<&[u8]>,
    ) -> Result<(), ApiError> {
        self.parts.keeper.check_newest_entries().await?;
        match key {
            Some(key) => {
                self.parts.keeper.check_key(&query_store::idempotency_key(user, key)).await
            }
            None => Ok(()),
        }
    }

    /// A job is unknown only if the store lacks it too.
    async fn read(&self, id: QueryId) -> Result<QuerySnapshot, ApiError> {
        match self.query_store.read(id).await {
            Err(error)
                if error.code == ErrorCode::UnknownQuery
                    && self
                        .parts
                        .keeper
                        .restore_subject(&format!("{QUERIES_PREFIX}{id}"))
                        .await? =>
            {
                self.query_store.read(id).await
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn recording_asked_with(
        &self,
        user: &str,
        key: &[u8],
    ) -> Result<Option<RecordingId>, ApiError> {
        match self.query_store.holder_of(&query_store::idempotency_key(user, key)).await? {
            Some(id) => Ok(Some(self.origin(id).await?.recording)),
            None => Ok(None),
        }
    }

    /// An error, and not `false`, if the catalog lacks it only because it is being rebuilt.
    async fn recording_exists(&self, recording: RecordingId) -> Result<bool, ApiError> {
        // The second read is for a rebuild that has ended just before the first check.
        for _ in 0..2 {
            if self.query_store.recording_exists(recording).await? {
                return Ok(true);
            }
            self.parts.catalog.check_etcd_now().await.map_err(unavailable)?;
        }
        Ok(false)
    }

    pub(crate) async fn cancel(
        self: &Arc<Self>,
        id: QueryId,
        token: &Token,
    ) -> Result<QueryStatus, ApiError> {
        for _ in 0..CONFLICTS_MAX {
            let (snapshot, progress) = self.look(id).await?;
            let record = &snapshot.record;
            if record.user != token.user && !token.administrator {
                let refusal = format!("only {} or an administrator may cancel it", record.user);
                return Err(ApiError::new(ErrorCode::Forbidden, refusal));
            }
            let Some(record) = record.cancelled_by(&token.user, progress) else {
                self.query_store.confirm_in_ledger(&snapshot).await?;
                return Ok(record.status(id));
            };
            if self.query_store.overrule(&snapshot, &record).await? {
                tracing::info!(query = %id, user = token.user, "cancelled");
                // A coordinator elsewhere finds out when it next checks its ownership.
                self.attempt(id).inspect(|attempt| attempt.abandon());
                self.note_overruled(id, &record);
                self.query_store.confirm_records([(id, &record)]).await?;
                self.parts.catalog.leave_mark_soon();
                _ = self.query_store.settle_debt(id).await;
                // The next turn replies, unless etcd has been rebuilt without the change meanwhile.
            }
        }
        Err(contended())
    }

    /// One page, and where the next begins.
    pub(crate) async fn list(
        &self,
        filter: QueryFilter,
    ) -> Result<(Vec<(Origin, QueryStatus)>, Option<String>), ApiError> {
        let after = filter
            .after
            .as_ref()
            .map(|id| id.parse().map_err(|_| unknown_query(id)))
            .transpose()?;
        let only_running = filter.state == Some(contrail_api::QueryState::Running);
        let (mut records, last) = self.query_store.page(after, only_running).await?;
        let next = last.map(|id| id.to_string());
        records.retain(|(_, record)| record.fits(&filter));
        self.query_store.confirm_records(records.iter().map(|(id, record)| (*id, record))).await?;
        let queries = records.into_iter().map(|(id, record)| (record.origin(), record.status(id)));
        Ok((queries.collect(), next))
    }

    /// On the whole cluster.
    pub(crate) async fn running(&self) -> Result<u32, ApiError> {
        self.query_store.running().await
    }

    /// On this node.
    pub(crate) fn coordinated(&self) -> usize {
        self.attempts.lock().unwrap().values().filter(|attempt| attempt.is_running()).count()
    }

    /// Returns once every coordinator has handed its query over, after `leave` was cancelled.
    pub(crate) async fn handed_over(&self) {
        self.coordinators.close();
        self.coordinators.wait().await;
    }

    /// The query's entries, and its coordinator's progress. A coordinator whose answer is complete
    /// delays its reply until that is saved, so whoever has read an answer finds its query done.
    async fn look(&self, id: QueryId) -> Result<(QuerySnapshot, Option<Progress>), ApiError> {
        let snapshot = self.snapshot(id).await?;
        let Some(owner) = snapshot.owner.as_ref().filter(|_| !snapshot.record.state.has_ended())
        else {
            return Ok((snapshot, None));
        };
        let inspection = async {
            match self.attempt(id) {
                Some(attempt) => Some(attempt.settled_progress().await),
                None => self.parts.dialer.inspect(&owner.peer, id.to_string()).await.ok(),
            }
        };
        let progress = timeout(INSPECTION_TIMEOUT, inspection).await.ok().flatten();
        Ok((self.read(id).await?, progress))
    }

    /// Here and below, the metrics of queries leave links out.
    fn note_acceptance(&self, record: &Record) {
        let (user, recording, kind) = (&record.user, record.recording(), record.job.kind());
        tracing::info!(user, %recording, ?kind, "accepted");
        self.metrics.accepted.inc_by((kind == JobKind::Query).into());
    }

    /// For an attempt that began with the record `before`, and has saved `after`.
    fn note_ending(&self, before: &Record, after: &Record, outcome: &Outcome, progress: &Progress) {
        let milliseconds = unix_milliseconds().saturating_sub(after.submitted_unix_milliseconds);
        let state = after.state.as_users_see_it();
        tracing::info!(
            state = state.name(),
            error = outcome.error().map(|error| &error.message),
            milliseconds,
            warmth = progress.warmth.name(),
            core_seconds = progress.core_seconds,
            answer_bytes = progress.answer_bytes.0,
            "ended"
        );
        if !before.state.has_ended() && after.job.kind() == JobKind::Query {
            self.metrics.count_ending(state);
            self.metrics.measure(progress, Duration::from_millis(milliseconds));
        }
    }

    /// For a job that this node has ended, and that may have no coordinator to clean up after it.
    fn note_overruled(self: &Arc<Self>, id: QueryId, record: &Record) {
        match record.job {
            Job::Query(_) => self.metrics.count_ending(record.state.as_users_see_it()),
            Job::Link(link) => {
                let queries = self.clone();
                tokio::spawn(async move {
                    queries.parts.leave.run_until_cancelled(queries.clean_up_after(id, link)).await;
                });
            }
        }
    }

    fn attempt(&self, id: QueryId) -> Option<Arc<Attempt>> {
        self.attempts.lock().unwrap().get(&id).filter(|attempt| !attempt.is_abandoned()).cloned()
    }

    fn part_store(&self, id: QueryId) -> PartStore {
        PartStore::new(self.parts.catalog.answer_store(), id)
    }
}

#[async_trait::async_trait]
impl Host for Queries {
    fn deliver(&self, from: PeerId, message: Bytes) {
        self.parts.health.note_use();
        self.parts.engine.deliver(NodeId(from.0), message);
    }

    fn follow(&self, query: &str, after: Option<u64>) -> Option<BoxStream<'static, Piece>> {
        // The relaying node has charged its user. Here each query's readers share as one.
        let memory = self.parts.quotas.answer_parts_for(&format!("query {query}"));
        let feed = Feed::new(self.attempt(query.parse().ok()?)?, after, memory);
        let pieces = stream::unfold(feed, |mut feed| async { Some((feed.next().await?, feed)) });
        Some(pieces.boxed())
    }

    async fn inspect(&self, query: &str) -> Option<Progress> {
        Some(self.attempt(query.parse().ok()?)?.settled_progress().await)
    }

    async fn read_blob(&self, blob: u64, item: Option<u32>, offset: u64) -> Option<Bytes> {
        self.parts.engine.read_blob(BlobId(blob), item, offset).await
    }

    async fn epochs(&self, query: &str) -> Option<EpochList> {
        self.epochs_here(&*self.attempt(query.parse().ok()?)?).await
    }

    async fn reaches_store(&self) -> bool {
        self.parts.health.reaches_store().await
    }

    fn is_degraded(&self, query: &str) -> bool {
        self.parts.health.worse_off_since().is_some_and(|since| {
            let attempt = query.parse().ok().and_then(|id| self.attempt(id));
            attempt.is_none_or(|attempt| attempt.is_worth_moving(since))
        })
    }

    fn load(&self) -> NodeLoad {
        load_of(&self.parts.engine)
    }
}

fn contended() -> ApiError {
    unavailable("other requests keep changing the same entries in etcd; try again")
}
