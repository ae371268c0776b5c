//! Serving an answer from wherever it is: this node, its coordinator, the store, or on demand.
//!
//! When a source fails the stream does not: it looks in etcd for the next, and its cursor skips
//! what the client has. If the query has no coordinator that serves it well, this node becomes it,
//! since a client is waiting here.

use std::sync::Arc;
use std::time::Duration;

use contrail_answers::{Answer, Reader};
use contrail_api::{AnswerSummary, ApiError, Big, ErrorCode, Note, Progress, SinkRange, Token};
use contrail_engine::{NodeId, QueryId};
use contrail_peers::{Following, Piece};
use contrail_query::sets::Cursor;
use tokio::time::{Instant, sleep, timeout};

use super::Queries;
use super::attempt::{Feed, HEARTBEAT};
use super::broken_rows::BrokenRow;
use super::on_demand::OnDemand;
use super::query_store::QuerySnapshot;
use super::ranges::lost;
use super::record::Job;
use super::relay::Relay;
use crate::access::RecordingRight;
use crate::health::HealthCondition;
use crate::quota::StreamMemory;
use crate::service::PieceSource;
use crate::stored::unavailable;

/// After this long with no source the client is sent to another node, which may be on the right
/// side of a partition. A paused coordinator's lease ends well before.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
const SEARCH_PAUSE_MIN: Duration = Duration::from_millis(2);
/// How often one stream has a lost answer computed and stored again. If it is still lost then, as in
/// a full store, the stream's rows are computed on demand.
const REPAIRS_MAX: u32 = 2;
/// A node that has lost the store keeps the reader of a stored answer for this many heartbeats. All
/// nodes may be in that state, so the reader is not sent away at once.
const STORELESS_HEARTBEATS_MAX: u32 = 10;

pub(crate) struct Results {
    queries: Arc<Queries>,
    id: QueryId,
    reader: Token,
    /// Without it nothing is computed for this reader, whoever has a claim on the recording.
    right: RecordingRight,
    /// Rows beyond it may come, but none is computed for this reader.
    through: Option<Big>,
    cursor: Cursor,
    source: Option<Source>,
    /// With the coordinator that etcd last named, unless that is in `source`.
    relay: Option<Relay>,
    /// The stored answer could not be read, and has not been computed again since.
    is_lost: bool,
    /// Of the index that was last opened. A repair replaces that index, and deletes its parts.
    index_hash: Option<blake3::Hash>,
    repairs: u32,
    storeless_heartbeats: u32,
    memory: StreamMemory,
}

enum Source {
    Local(Feed),
    Remote(Box<Following>, Relay),
    Stored(Reader, AnswerSummary, Progress),
    OnDemand(OnDemand),
    /// A link that is done.
    NoRows(AnswerSummary),
}

impl Queries {
    /// Fails at once for a query that is unknown, failed or cancelled.
    pub(crate) async fn results(
        self: &Arc<Self>,
        reader: &Token,
        right: RecordingRight,
        id: QueryId,
        SinkRange { after, through }: SinkRange,
        memory: StreamMemory,
    ) -> Result<Results, ApiError> {
        // Our own coordinator may not have heard yet of a cancellation that the client has.
        if self.attempt(id).is_some()
            && let Some(result) = self.snapshot(id).await?.record.state.result()
        {
            result?;
        }
        let (queries, cursor) = (self.clone(), Cursor::between(after.map(|sink| sink.0), None));
        let mut results = Results {
            queries,
            id,
            reader: reader.clone(),
            right,
            through,
            cursor,
            source: None,
            relay: None,
            is_lost: false,
            index_hash: None,
            repairs: 0,
            storeless_heartbeats: 0,
            memory,
        };
        self.metrics.streams.inc();
        results.source = Some(results.search(Instant::now() + SEARCH_TIMEOUT).await?);
        Ok(results)
    }
}

impl Drop for Results {
    fn drop(&mut self) {
        self.queries.metrics.streams.dec();
    }
}

#[async_trait::async_trait]
impl PieceSource for Results {
    async fn next(&mut self) -> Piece {
        let outcome = match self.try_next().await {
            // An etcd that is being rebuilt lacks queries and recordings. So the reader hears of such a
            // loss only if a sound etcd shows it again.
            Err(error) if matches!(error.code, ErrorCode::UnknownQuery | ErrorCode::AnswerLost) => {
                match self.queries.check_etcd().await {
                    Ok(()) => self.try_next().await,
                    Err(doubt) => Err(doubt),
                }
            }
            outcome => outcome,
        };
        outcome.unwrap_or_else(|error| Piece::Note(Note::Error(error)))
    }
}

impl Results {
    async fn try_next(&mut self) -> Result<Piece, ApiError> {
        let began = Instant::now();
        let mut deadline = began + SEARCH_TIMEOUT;
        loop {
            let mut source = match self.source.take() {
                Some(source) => source,
                None => self.search(deadline).await?,
            };
            let Some(piece) = self.read(&mut source, deadline).await? else {
                if let Source::Remote(_, relay) = source {
                    self.relay = Some(relay);
                }
                continue;
            };
            if let Source::OnDemand(_) = self.source.insert(source) {
                // It has gone on with a copy of the cursor, and no source follows it.
                return Ok(piece);
            }
            let Piece::Rows(block) = piece else { return Ok(piece) };
            if let Some(new) = self.cursor.feed(block).map_err(unavailable)? {
                return Ok(Piece::Rows(new));
            }
            // Skipping a long row that the client has must not look like silence.
            if let Some(Source::Stored(_, _, progress)) = &self.source
                && began.elapsed() >= HEARTBEAT
            {
                return Ok(Piece::Note(Note::Progress(progress.clone())));
            }
            deadline = Instant::now() + SEARCH_TIMEOUT;
        }
    }

    /// `None` if the source has failed.
    async fn read(
        &mut self,
        source: &mut Source,
        deadline: Instant,
    ) -> Result<Option<Piece>, ApiError> {
        Ok(match source {
            Source::Local(feed) => feed.next().await,
            Source::NoRows(summary) => Some(Piece::Note(Note::End(summary.clone()))),
            Source::Remote(following, relay) => {
                relay.next(&self.queries, following, deadline).await
            }
            Source::OnDemand(rows) => {
                if !self.right.is_held() {
                    return Err(lost("is computed as it is read"));
                }
                let piece = rows.next().await;
                if let Piece::Note(Note::Progress(_)) = piece {
                    self.note_wait_for_store()?;
                }
                Some(piece)
            }
            Source::Stored(reader, summary, progress) => {
                match timeout(HEARTBEAT, reader.next()).await {
                    Err(_) => {
                        self.note_wait_for_store()?;
                        Some(Piece::Note(Note::Progress(progress.clone())))
                    }
                    Ok(Ok(Some(block))) => Some(Piece::Rows(block)),
                    Ok(Ok(None)) => Some(Piece::Note(Note::End(summary.clone()))),
                    Ok(Err(error)) => {
                        self.note_loss(error)?;
                        if self.cursor.open_text_bytes() > 0 {
                            let (previous_sink, part) = (self.cursor.last_sink(), reader.part());
                            let row = BrokenRow { previous_sink, part };
                            self.queries.broken_rows.remember(self.id, row).await;
                        }
                        None
                    }
                }
            }
        })
    }

    async fn search(&mut self, deadline: Instant) -> Result<Source, ApiError> {
        let after = self.cursor.last_sink();
        let mut pause = Duration::ZERO;
        while Instant::now() < deadline {
            if let Some(attempt) = self.queries.attempt(self.id) {
                self.is_lost = false;
                return Ok(Source::Local(Feed::new(attempt, after, self.memory.parts.clone())));
            }
            if !pause.is_zero() {
                sleep(pause).await;
            }
            pause = (pause * 2).clamp(SEARCH_PAUSE_MIN, HEARTBEAT);
            let snapshot = self.queries.snapshot(self.id).await?;
            if let Some(stored) = self.stored(&snapshot, after).await? {
                return Ok(stored);
            }
            let roster = &self.queries.parts.roster;
            let Some(owner) = snapshot.owner.clone().filter(|owner| !roster.is_dead(owner.peer.id))
            else {
                self.adopt(snapshot).await?;
                continue;
            };
            self.memory.cover_relay()?;
            let known = self.relay.take().filter(|relay| relay.owner == owner);
            let mut relay =
                known.unwrap_or_else(|| Relay::new(&snapshot, owner, &self.queries.parts.health));
            if relay.has_given_up() {
                relay.try_again();
                self.usurp(snapshot, &relay).await?;
                pause = Duration::ZERO;
            } else if let Some(following) = relay.open(&self.queries, after, deadline).await {
                self.is_lost = false;
                return Ok(Source::Remote(Box::new(following), relay));
            } else if relay.has_given_up() {
                pause = Duration::ZERO;
            } else if pause == HEARTBEAT {
                relay.doubt();
            }
            self.relay = Some(relay);
        }
        Err(unavailable("this node cannot reach the query's coordinator"))
    }

    async fn stored(
        &mut self,
        snapshot: &QuerySnapshot,
        after: Option<u64>,
    ) -> Result<Option<Source>, ApiError> {
        let index_hash = Some(blake3::hash(&snapshot.index));
        self.is_lost &= std::mem::replace(&mut self.index_hash, index_hash) == index_hash;
        let is_beyond_repair = self.repairs > REPAIRS_MAX;
        let state = &snapshot.record.state;
        let Some(result) = state.result().filter(|_| !self.is_lost || is_beyond_repair) else {
            return Ok(None);
        };
        let summary = result?;
        if let Job::Link(_) = snapshot.record.job {
            return Ok(Some(Source::NoRows(summary)));
        }
        if summary.on_demand || is_beyond_repair {
            if !self.right.is_held() || snapshot.record.across().is_some() {
                return Err(lost("is not in the store"));
            }
            let range = (self.cursor.clone(), self.through);
            let (reader, mut record) = (self.reader.clone(), snapshot.record.clone());
            // Without any, the read says so.
            self.queries.find_length(&mut record).await?;
            let rows = self.queries.read_on_demand(reader, record, range);
            return Ok(Some(Source::OnDemand(rows)));
        }
        if state.is_repairing() && snapshot.index.is_empty() {
            // It is not lost, but on its way to the store for the first time.
            return Ok(None);
        }
        let (queries, memory) = (&self.queries, self.memory.parts.clone());
        let (id, range) = (self.id, SinkRange { after: after.map(Big), through: self.through });
        let open = async {
            let answer = Answer::open(queries.part_store(id), &snapshot.index)?;
            queries.broken_rows.check(id, &answer, range).await.map(|()| answer)
        };
        match open.await {
            Ok(answer) => {
                let progress =
                    state.ending().and_then(|it| it.progress.clone()).unwrap_or_default();
                let reader = answer.read(after).charged_to(memory);
                Ok(Some(Source::Stored(reader, summary, progress)))
            }
            Err(error) => self.note_loss(error).map(|()| None),
        }
    }

    fn note_wait_for_store(&mut self) -> Result<(), ApiError> {
        let is_storeless = self.queries.parts.health.has(&[HealthCondition::NoStore]);
        self.storeless_heartbeats = if is_storeless { self.storeless_heartbeats + 1 } else { 0 };
        if self.storeless_heartbeats > STORELESS_HEARTBEATS_MAX {
            return Err(unavailable("this node has lost the store"));
        }
        Ok(())
    }

    fn note_loss(&mut self, error: contrail_answers::Error) -> Result<(), ApiError> {
        if !matches!(error, contrail_answers::Error::Lost(_)) {
            return Err(unavailable(error));
        }
        tracing::warn!(query = %self.id, "{error}; computing it again");
        (self.is_lost, self.repairs) = (true, self.repairs + 1);
        Ok(())
    }

    async fn adopt(&self, mut snapshot: QuerySnapshot) -> Result<(), ApiError> {
        let record = &mut snapshot.record;
        let may_run = record.state.needs_coordinator()
            || record.state.is_owed()
            || self.right.is_held() && self.queries.find_length(record).await?;
        if !may_run {
            let reason =
                "the stored answer is lost, and its recording has been deleted, or has expired";
            return Err(ApiError::new(ErrorCode::AnswerLost, reason));
        }
        self.queries.adopt(snapshot).await
    }

    /// Takes the query from a coordinator whose lease still runs.
    async fn usurp(&self, snapshot: QuerySnapshot, relay: &Relay) -> Result<(), ApiError> {
        let parts = &self.queries.parts;
        self.queries.find_workers(snapshot.record.recording(), snapshot.record.policy()).await?;
        if parts.health.may_be_at_fault().await {
            return Err(unavailable("this node may be cut off from the query's coordinator"));
        }
        let coordinator = &snapshot.record.coordinator;
        tracing::warn!(query = %self.id, coordinator, "a reader finds the coordinator silent or degraded");
        parts.engine.suspect(NodeId(relay.owner.peer.id.0));
        self.adopt(snapshot).await
    }
}
