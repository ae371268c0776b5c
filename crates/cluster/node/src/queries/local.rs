//! Queries and links on one machine. They have the same [states](super::state) and do the same
//! [`Work`] as on a cluster. But nothing takes over here, so they are kept in memory, and their
//! answers in a temporary folder, for as long as the process lives.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use contrail_answers::{PartStore, SpareParts, Writer};
use contrail_api::{
    ApiError, Big, EpochList, ErrorCode, Note, QueryFilter, QueryPage, QueryStatus, SinkRange,
};
use contrail_engine::{Engine, Failure, QueryId, Run};
use contrail_peers::Piece;
use contrail_query::Policy;
use contrail_query::sets::Cursor;
use contrail_recording::RecordingId;
use contrail_settings::Limits;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use tempfile::TempDir;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::attempt::{Attempt, Feed};
use super::on_demand::OnDemand;
use super::query_store::{idempotency_key, link_key};
use super::quick::{QUICK_WAIT, with_text};
use super::record::{Job, Question, Record, new_id};
use super::sinks::Division;
use super::state::{Outcome, State};
use super::status_view::{epochs_of, wait_for_epochs};
use super::submit::busy;
use super::unknown_query;
use super::work::{Destination, Product, Stop, Work, explain};
use crate::quota::StreamMemory;
use crate::service::{PieceSource, Pieces};
use crate::stored::unavailable;

/// Queries that have ended are forgotten once there are this many newer ones, or this much text.
const QUERIES_KEPT: usize = 200;
const ANSWER_BYTES_KEPT: u64 = 4 << 30;

pub(crate) struct LocalQueries {
    engine: Engine,
    /// Stands for both the user and the node.
    name: &'static str,
    /// A larger answer is computed as it is read.
    answer_bytes_max: u64,
    /// The newest first.
    entries: Mutex<BTreeMap<QueryId, Arc<Entry>>>,
    /// Held from the last look for an idempotency key until its query is listed.
    listing: tokio::sync::Mutex<()>,
    store: Arc<dyn ObjectStore>,
    folder: TempDir,
}

struct Entry {
    record: Mutex<Record>,
    attempt: Arc<Attempt>,
    cancellation: CancellationToken,
    /// Somebody has joined the link since it last began to look for its graph. Changed only under `record`'s lock.
    is_joined: AtomicBool,
}

struct LocalResults {
    engine: Engine,
    entry: Arc<Entry>,
    through: Option<Big>,
    feed: Feed,
    /// Takes over from the feed once the answer has turned out too large to store.
    on_demand: Option<OnDemand>,
    cursor: Cursor,
    _memory: StreamMemory,
}

impl LocalQueries {
    pub(crate) fn new(
        engine: Engine,
        name: &'static str,
        answer_bytes_max: u64,
    ) -> anyhow::Result<LocalQueries> {
        let folder = tempfile::Builder::new()
            .prefix("contrail-answers-")
            .tempdir_in(contrail_engine::temporary_folder())?;
        let store = Arc::new(LocalFileSystem::new_with_prefix(&folder)?);
        let (entries, listing) = Default::default();
        Ok(LocalQueries { engine, name, answer_bytes_max, entries, listing, store, folder })
    }

    /// Where the answers are.
    pub(crate) fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub(crate) async fn submit(
        self: &Arc<Self>,
        key: &[u8],
        question: Question,
    ) -> Result<QueryStatus, ApiError> {
        let key = idempotency_key(self.name, key);
        let facts = question.facts(&self.engine).await.map_err(explain)?;
        self.start(Record::new(self.name.into(), key, Job::Query(question)).about(&facts)).await
    }

    /// `None` if there is nothing to link.
    pub(crate) async fn link(
        self: &Arc<Self>,
        recording: RecordingId,
        policy: Policy,
    ) -> Result<Option<QueryStatus>, ApiError> {
        if !self.engine.needs_link(recording, policy).await.map_err(explain)? {
            return Ok(None);
        }
        self.start(Record::link(self.name.into(), recording, policy)).await.map(Some)
    }

    pub(crate) fn running_link(&self, recording: RecordingId, policy: Policy) -> Option<QueryId> {
        Some(holder_of(&link_key(recording, policy), &self.records())?.0)
    }

    async fn start(self: &Arc<Self>, mut record: Record) -> Result<QueryStatus, ApiError> {
        (record.coordinator, record.attempts) = (self.name.into(), 1);
        if let Some(reply) = self.reply_to_repeat(&record) {
            return reply;
        }
        // A verdict can take seconds, for which other queries must not wait.
        let id = new_id();
        let admission = Work::new(&self.engine, id, &record).admit().await;
        let listing = self.listing.lock().await;
        if let Some(reply) = self.reply_to_repeat(&record) {
            return reply;
        }
        self.forget_old(&self.records()).await?;
        let run = match admission {
            Err(Failure::Busy) => return Err(busy("this machine is busy")),
            other => other.map_err(explain)?,
        };
        let Job::Query(question) = record.job.clone() else {
            let entry = self.list_entry(id, &record, Attempt::of_link(), &run);
            tokio::spawn(entry.link(self.engine.clone(), id, run));
            return Ok(record.status(id));
        };
        let writer = Writer::new(PartStore::new(self.store.clone(), id), SpareParts::new(0));
        let (answer, is_lookup) = (writer.answer(), run.is_lookup());
        let entry = self.list_entry(id, &record, Attempt::new(answer.clone()), &run);
        tokio::spawn(entry.clone().answer(self.clone(), id, question, run, writer));
        drop(listing);
        if is_lookup {
            _ = timeout(QUICK_WAIT, entry.attempt.ended()).await;
        }
        Ok(with_text(entry.record().status(id), &answer))
    }

    fn list_entry(&self, id: QueryId, record: &Record, attempt: Attempt, run: &Run) -> Arc<Entry> {
        attempt.attach(run.monitor());
        let (record, attempt) = (record.clone().into(), attempt.into());
        let (cancellation, is_joined) = Default::default();
        let entry = Arc::new(Entry { record, attempt, cancellation, is_joined });
        self.entries.lock().unwrap().insert(id, entry.clone());
        entry
    }

    fn reply_to_repeat(&self, record: &Record) -> Option<Result<QueryStatus, ApiError>> {
        let records = self.records();
        let (earlier, _) = holder_of(&record.idempotency_key, &records)?;
        Some(self.entry(*earlier).ok()?.join().status_for_repeat(*earlier, record))
    }

    /// They all fit on the first page.
    pub(crate) fn list(&self, filter: &QueryFilter) -> QueryPage {
        let wanted = |(_, record): &(_, Record)| filter.after.is_none() && record.fits(filter);
        let listed = self.records().into_iter().filter(wanted);
        QueryPage { queries: listed.map(|(id, record)| record.status(id)).collect(), next: None }
    }

    pub(crate) fn running(&self) -> u32 {
        self.records().iter().filter(|(_, record)| !record.state.has_ended()).count() as u32
    }

    pub(crate) fn status(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        let entry = self.entry(id)?;
        let status = entry.record().status(id);
        Ok(QueryStatus { progress: Some(entry.attempt.progress()), ..status })
    }

    pub(crate) async fn epochs(&self, id: QueryId) -> Result<EpochList, ApiError> {
        let attempt = &self.entry(id)?.attempt;
        let look = || async {
            Ok(match attempt.is_running() {
                true => epochs_of(attempt, |_| self.name.into()).await,
                false => Some(EpochList::default()),
            })
        };
        wait_for_epochs(look).await
    }

    pub(crate) fn trace(&self, id: QueryId) -> Result<Bytes, ApiError> {
        let entry = self.entry(id)?;
        let monitor = entry.attempt.monitor().expect("a query is listed with its run");
        Ok(monitor.trace(&|_| self.name.into()).into())
    }

    pub(crate) fn cancel(&self, id: QueryId) -> Result<QueryStatus, ApiError> {
        self.entry(id)?.cancel(self.name);
        self.status(id)
    }

    pub(crate) async fn division(&self, id: QueryId) -> Result<Division, ApiError> {
        let Job::Query(question) = self.entry(id)?.record().job else { return Ok(Division(None)) };
        Ok(question.sinks(&self.engine).await.map_err(explain)?.division())
    }

    pub(crate) fn results(
        &self,
        id: QueryId,
        SinkRange { after, through }: SinkRange,
        memory: StreamMemory,
    ) -> Result<Pieces, ApiError> {
        let (engine, entry, after) = (self.engine.clone(), self.entry(id)?, after.map(|at| at.0));
        let feed = Feed::new(entry.attempt.clone(), after, memory.parts.clone());
        let (cursor, _memory) = (Cursor::between(after, None), memory);
        Ok(Box::new(LocalResults {
            engine,
            entry,
            through,
            feed,
            on_demand: None,
            cursor,
            _memory,
        }))
    }

    /// See [`Queries::link_after`](super::Queries::link_after).
    fn link_after(self: &Arc<Self>, policy: Policy, run: Run) {
        let queries = self.clone();
        if let Some(recording) = run.missing_graph() {
            tokio::spawn(async move { (queries.link(recording, policy).await, run) });
        }
    }

    async fn forget_old(&self, records: &[(QueryId, Record)]) -> Result<(), ApiError> {
        let mut newer_bytes = 0;
        for (newer, (id, record)) in records.iter().enumerate() {
            let Some(ending) = record.state.ending() else { continue };
            if newer >= QUERIES_KEPT || newer_bytes >= ANSWER_BYTES_KEPT {
                self.entries.lock().unwrap().remove(id);
                PartStore::new(self.store.clone(), id).delete().await.map_err(unavailable)?;
            }
            let stored = ending.progress.as_ref().filter(|_| !record.state.is_on_demand());
            newer_bytes += stored.map_or(0, |progress| progress.answer_bytes.0);
        }
        Ok(())
    }

    fn entry(&self, id: QueryId) -> Result<Arc<Entry>, ApiError> {
        self.entries.lock().unwrap().get(&id).cloned().ok_or_else(|| unknown_query(id))
    }

    fn records(&self) -> Vec<(QueryId, Record)> {
        let entries = self.entries.lock().unwrap();
        entries.iter().map(|(&id, entry)| (id, entry.record())).collect()
    }
}

impl Entry {
    async fn answer(
        self: Arc<Self>,
        queries: Arc<LocalQueries>,
        id: QueryId,
        question: Question,
        run: Run,
        mut writer: Writer,
    ) {
        let mut limits = Limits::default();
        limits.answer_size.0 = queries.answer_bytes_max;
        let record = self.record();
        let destination = Destination {
            writer: &mut writer,
            attempt: &self.attempt,
            size_max: (&limits).into(),
            room: None,
            may_promise_early: true,
        };
        let release = |run| queries.link_after(question.query.policy, run);
        let work = Work::new(&queries.engine, id, &record);
        let answer = work.answer(&question, run, release, destination);
        if let Some(product) = self.cancellation.run_until_cancelled(answer).await {
            self.try_end(product);
        }
        if self.record().state.needs_no_parts() {
            _ = writer.discard().await;
        }
    }

    async fn link(self: Arc<Self>, engine: Engine, id: QueryId, run: Run) {
        let record = self.record();
        let work = Work::new(&engine, id, &record);
        let link_again = || async {
            if work.has_graph().await {
                return Ok(Product::Graph);
            }
            // Under the same ID it could join the job that has just ended, which the planner may still know.
            let run = Work::new(&engine, new_id(), &record).resume().await?;
            self.attempt.attach(run.monitor());
            work.link(run).await
        };
        let link = async {
            let mut product = work.link(run).await;
            while !self.try_end(product) {
                product = link_again().await;
            }
        };
        self.cancellation.run_until_cancelled(link).await;
    }

    /// For a request that has the entry's key. Whoever joins a link has found no graph.
    fn join(&self) -> Record {
        let record = self.record.lock().unwrap();
        self.is_joined.store(true, Ordering::Relaxed);
        record.clone()
    }

    /// False if it is a link that must look for its graph again first.
    fn try_end(&self, product: Result<Product, Stop>) -> bool {
        let outcome = match product {
            Ok(product) => product.outcome(),
            Err(stop) => Outcome::Failed(stop.into_error()),
        };
        let mut record = self.record.lock().unwrap();
        if matches!(outcome, Outcome::Linked) && self.is_joined.swap(false, Ordering::Relaxed) {
            return false;
        }
        if let Some(ended) = record.ended(outcome.clone(), Some(self.attempt.progress())) {
            self.attempt.end(&ended, outcome);
            *record = ended;
        }
        true
    }

    fn cancel(&self, user: &str) {
        let mut record = self.record.lock().unwrap();
        if let Some(cancelled) = record.cancelled_by(user, Some(self.attempt.progress()))
            && let State::Failed(error, _) = &cancelled.state
        {
            self.attempt.end(&cancelled, Outcome::Failed(error.clone()));
            self.cancellation.cancel();
            *record = cancelled;
        }
    }

    fn record(&self) -> Record {
        self.record.lock().unwrap().clone()
    }
}

/// A link gives up its key when it ends.
fn holder_of<'a>(key: &str, records: &'a [(QueryId, Record)]) -> Option<&'a (QueryId, Record)> {
    let holds_key = |saved: &Record| matches!(saved.job, Job::Query(_)) || !saved.state.has_ended();
    records.iter().find(|(_, saved)| saved.idempotency_key == key && holds_key(saved))
}

impl LocalResults {
    /// The only user needs no share.
    fn read_on_demand(&self) -> OnDemand {
        let (engine, record) = (self.engine.clone(), self.entry.record());
        OnDemand::start(engine, record, (self.cursor.clone(), self.through), |computation| {
            computation.run(async |_| Ok(()))
        })
    }
}

#[async_trait::async_trait]
impl PieceSource for LocalResults {
    async fn next(&mut self) -> Piece {
        loop {
            if let Some(rows) = &mut self.on_demand {
                return rows.next().await;
            }
            let rows = match self.feed.next().await {
                Some(Piece::Rows(block)) => self.cursor.feed(block),
                Some(note) => return note,
                None if self.entry.record().state.is_on_demand() => {
                    self.on_demand = Some(self.read_on_demand());
                    continue;
                }
                None => {
                    let reason = "the answer's temporary files are gone; ask again";
                    return Piece::Note(Note::Error(ApiError::new(ErrorCode::AnswerLost, reason)));
                }
            };
            match rows {
                Ok(Some(new)) => return Piece::Rows(new),
                Ok(None) => {}
                Err(error) => return Piece::Note(Note::Error(unavailable(error))),
            }
        }
    }
}
