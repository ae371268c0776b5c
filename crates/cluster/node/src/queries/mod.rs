//! A query's life on the cluster: saved, owned, taken over, answered, and at last forgotten.
//!
//! etcd says who coordinates a query, and nothing else does. Every other signal, such as a lease
//! running out or a connection being refused, only prompts somebody to try a fenced write. Two
//! coordinators may therefore overlap, which is harmless: they produce the same text.

mod answer_room;
mod attempt;
mod broken_rows;
mod calendar;
mod coordinator;
mod door;
#[cfg(test)]
mod door_load_tests;
mod failures;
mod key_checks;
#[cfg(test)]
pub(crate) mod late_link_tests;
mod leases;
mod links;
mod local;
#[cfg(test)]
mod local_tests;
mod members;
mod on_demand;
mod quarantine;
mod query_store;
#[cfg(test)]
mod query_store_tests;
mod ranges;
mod reads;
mod reaper;
mod record;
mod relay;
mod results;
mod saves;
mod sinks;
mod status_view;
mod submit;
mod traces;
mod writer_memory;
mod writing;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use contrail_answers::{PartStore, SpareParts};
use contrail_api::{
    ApiError, EpochList, ErrorCode, NodeLoad, Progress, QueryFilter, QueryState, QueryStatus, Token,
};
use contrail_catalog::Catalog;
use contrail_engine::{BlobId, Engine, NodeId, QueryId};
use contrail_etcd::Etcd;
use contrail_peers::{Dialer, Host, PeerId, Piece, Roster};
use contrail_settings::Limits;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use moka::future::Cache;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::answer_room::AnswerSizes;
use self::attempt::{Attempt, Feed};
use self::broken_rows::BrokenRows;
pub(crate) use self::coordinator::explain as api_error;
use self::door::Door;
use self::key_checks::KeyChecks;
use self::leases::Leases;
use self::links::WaitingLinks;
pub(crate) use self::local::LocalQueries;
use self::quarantine::Quarantine;
pub(crate) use self::query_store::{PAGE_MEMORY_BYTES, unknown_query};
use self::query_store::{QuerySnapshot, QueryStore};
use self::record::Record;
pub(crate) use self::record::unix_milliseconds;
use self::saves::Saves;
pub(crate) use self::sinks::Division;
pub(crate) use self::status_view::load_of;
pub(crate) use self::submit::COORDINATED_MAX;
use crate::access::{Origin, REMEMBERED_MAX};
use crate::health::Health;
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
    saves: Saves,
    key_checks: KeyChecks,
    origins: Cache<QueryId, Origin>,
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
        let metrics = QueryMetrics::default();
        Arc::new(Queries {
            query_store: QueryStore::new(etcd.clone(), metrics.failed.clone()),
            leases: Leases::new(etcd.clone()),
            door: Door::default(),
            saves: Saves::default(),
            key_checks: KeyChecks::start(etcd.clone()),
            origins: Cache::new(REMEMBERED_MAX),
            etcd,
            lingering_room: Semaphore::new(parts.lingering_bytes as usize),
            parts,
            attempts: Mutex::default(),
            coordinators: TaskTracker::new(),
            quarantine: Quarantine::default(),
            answer_sizes: AnswerSizes::new(),
            broken_rows: BrokenRows::new(),
            waiting_links: WaitingLinks::default(),
            suspect_slot: Arc::new(Semaphore::new(1)),
            metrics,
        })
    }

    pub(crate) async fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        let (snapshot, progress) = self.look(id).await?;
        let status = snapshot.record.status(id);
        Ok(QueryStatus { progress: status.progress.clone().or(progress), ..status })
    }

    pub(crate) async fn origin(&self, id: QueryId) -> Result<Origin, ApiError> {
        if let Some(known) = self.origins.get(&id).await {
            return Ok(known);
        }
        let origin = self.query_store.read(id).await?.record.origin();
        self.origins.insert(id, origin.clone()).await;
        Ok(origin)
    }

    pub(crate) async fn cancel(
        self: &Arc<Self>,
        id: QueryId,
        token: &Token,
    ) -> Result<QueryStatus, ApiError> {
        for _ in 0..CONFLICTS_MAX {
            let (snapshot, progress) = self.look(id).await?;
            let record = snapshot.record.clone();
            if record.user != token.user && !token.administrator {
                let refusal = format!("only {} or an administrator may cancel it", record.user);
                return Err(ApiError::new(ErrorCode::Forbidden, refusal));
            }
            if record.ending.is_some() {
                return Ok(record.status(id));
            }
            let reason = format!("the {} was cancelled by {}", record.kind.name(), token.user);
            let record = record.ended(Err(ApiError::new(ErrorCode::Cancelled, reason)), progress);
            let is_saved = match record.state() {
                // Its answer's digest was committed and is not stored yet, so the recording is still needed.
                QueryState::Done => {
                    let record = Record { repairing: true, ..record.clone() };
                    self.query_store.depose(&snapshot, &record).await?
                }
                _ => self.query_store.end(&snapshot, &record).await?,
            };
            if is_saved {
                tracing::info!(query = %id, user = token.user, "cancelled");
                self.count_ending(&record);
                // A coordinator elsewhere finds out when it next checks its claim.
                self.attempt(id).inspect(|attempt| attempt.abandon());
                self.begin_cleaning_up(id, &record);
                return Ok(record.status(id));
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
        let (records, has_more) = self.query_store.page(after).await?;
        let next = records.last().filter(|_| has_more).map(|(id, _)| id.to_string());
        let queries = (records.into_iter())
            .filter(|(_, record)| record.fits(&filter))
            .map(|(id, record)| (record.origin(), record.status(id)));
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
        let snapshot = self.query_store.read(id).await?;
        let Some(owner) = snapshot.owner.as_ref().filter(|_| snapshot.record.ending.is_none())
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
        Ok((self.query_store.read(id).await?, progress))
    }

    /// The metrics of queries leave links out.
    fn count_ending(&self, record: &Record) {
        if !record.is_link() {
            self.metrics.count_ending(record.state());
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

    fn is_degraded(&self) -> bool {
        self.parts.health.may_be_worse_off()
    }

    fn load(&self) -> NodeLoad {
        load_of(&self.parts.engine)
    }
}

fn contended() -> ApiError {
    unavailable("others keep changing the same entries in etcd")
}
