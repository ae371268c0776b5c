//! Serving an answer from wherever it is: this node, its coordinator, or the store.
//!
//! When a source fails the stream does not: it looks in etcd for the next, and its cursor skips
//! what the client has. If the query has no living coordinator, this node becomes it, since a
//! client is waiting here.

use std::sync::Arc;
use std::time::Duration;

use contrail_answers::{Answer, Cursor, Reader};
use contrail_api::{AnswerSummary, ApiError, ErrorCode, Note, Progress};
use contrail_engine::QueryId;
use contrail_peers::{Following, Piece};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Queries;
use super::attempt::{Feed, HEARTBEAT};
use super::ledger::{Owner, Standing};
use crate::service::PieceSource;
use crate::stored::unavailable;

/// After this long with no source the client is sent to another node, which may be on the right
/// side of a partition. A paused coordinator's lease ends well before.
const SEARCH_PATIENCE: Duration = Duration::from_secs(4);
const SEARCH_PAUSE_MIN: Duration = Duration::from_millis(2);
const SEARCH_PAUSE_MAX: Duration = Duration::from_millis(100);
/// A coordinator that misses two heartbeats is looked up in etcd, again and again.
const SUSPECT_AFTER: Duration = HEARTBEAT.saturating_mul(2);
const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often one stream may find the stored answer lost and have it computed again.
const REPAIRS_MAX: u32 = 3;

pub(crate) struct Results {
    queries: Arc<Queries>,
    id: QueryId,
    cursor: Cursor,
    source: Option<Source>,
    /// The stored answer could not be read, and has not been computed again since.
    is_lost: bool,
    repairs: u32,
    _slot: OwnedSemaphorePermit,
}

enum Source {
    Local(Feed),
    Remote(Box<Following>, Owner),
    Stored(Reader, AnswerSummary, Progress),
}

impl Queries {
    /// Fails at once for a query that is unknown, failed or cancelled.
    pub(crate) async fn results(
        self: &Arc<Self>,
        id: QueryId,
        after: Option<u64>,
    ) -> Result<Results, ApiError> {
        let slot = self.stream_slots.clone().try_acquire_owned();
        let _slot = slot.map_err(|_| unavailable("this node has too many open streams"))?;
        // Our own coordinator may not have heard yet of a cancellation that the client has.
        if self.attempt(id).is_some()
            && let Some(ending) = self.ledger.read(id).await?.record.ending
        {
            ending.outcome?;
        }
        let (queries, cursor) = (self.clone(), Cursor::after(after));
        let mut results =
            Results { queries, id, cursor, source: None, is_lost: false, repairs: 0, _slot };
        results.source = Some(results.search(Instant::now() + SEARCH_PATIENCE).await?);
        Ok(results)
    }
}

#[async_trait::async_trait]
impl PieceSource for Results {
    async fn next(&mut self) -> Piece {
        self.try_next().await.unwrap_or_else(|error| Piece::Note(Note::Error(error)))
    }
}

impl Results {
    async fn try_next(&mut self) -> Result<Piece, ApiError> {
        let mut deadline = Instant::now() + SEARCH_PATIENCE;
        loop {
            let mut source = match self.source.take() {
                Some(source) => source,
                None => self.search(deadline).await?,
            };
            let Some(piece) = self.read(&mut source, deadline).await? else { continue };
            self.source = Some(source);
            let Piece::Text(text) = piece else { return Ok(piece) };
            let rows = self.cursor.feed(&text);
            if !rows.is_empty() {
                return Ok(Piece::Text(rows));
            }
            deadline = Instant::now() + SEARCH_PATIENCE;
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
            Source::Remote(following, owner) => {
                self.while_owned(owner, deadline, following.next()).await
            }
            Source::Stored(reader, summary, progress) => {
                match timeout(HEARTBEAT, reader.next()).await {
                    Err(_) => Some(Piece::Note(Note::Progress(progress.clone()))),
                    Ok(Ok(Some(text))) => Some(Piece::Text(text)),
                    Ok(Ok(None)) => Some(Piece::Note(Note::End(summary.clone()))),
                    Ok(Err(error)) => self.note_loss(error).map(|()| None)?,
                }
            }
        })
    }

    async fn search(&mut self, deadline: Instant) -> Result<Source, ApiError> {
        let after = self.cursor.restart();
        let mut pause = Duration::ZERO;
        while Instant::now() < deadline {
            if let Some(attempt) = self.queries.attempt(self.id) {
                self.is_lost = false;
                return Ok(Source::Local(Feed::new(attempt, after)));
            }
            if !pause.is_zero() {
                sleep(pause).await;
            }
            pause = (pause * 2).clamp(SEARCH_PAUSE_MIN, SEARCH_PAUSE_MAX);
            let standing = self.queries.ledger.read(self.id).await?;
            if let Some(stored) = self.stored(&standing, after)? {
                return Ok(stored);
            }
            let roster = &self.queries.parts.roster;
            let Some(owner) = standing.owner.clone().filter(|owner| !roster.is_dead(owner.peer.id))
            else {
                self.adopt(standing).await?;
                continue;
            };
            let call = self.queries.parts.dialer.follow(&owner.peer, self.id.to_string(), after);
            if let Some(following) = self.while_owned(&owner, deadline, call).await {
                self.is_lost = false;
                return Ok(Source::Remote(Box::new(following), owner));
            }
        }
        Err(unavailable("this node cannot reach the query's coordinator"))
    }

    fn stored(
        &mut self,
        standing: &Standing,
        after: Option<u64>,
    ) -> Result<Option<Source>, ApiError> {
        let Some(ending) = standing.record.ending.clone().filter(|_| !self.is_lost) else {
            return Ok(None);
        };
        let summary = ending.outcome?;
        match Answer::open(self.queries.folder(self.id), &standing.index) {
            Ok(answer) => {
                let progress = ending.progress.unwrap_or_default();
                Ok(Some(Source::Stored(answer.read(after), summary, progress)))
            }
            Err(error) => self.note_loss(error).map(|()| None),
        }
    }

    fn note_loss(&mut self, error: contrail_answers::Error) -> Result<(), ApiError> {
        if !matches!(error, contrail_answers::Error::Lost(_)) || self.repairs == REPAIRS_MAX {
            return Err(unavailable(error));
        }
        tracing::warn!(query = %self.id, "{error}; computing it again");
        (self.is_lost, self.repairs) = (true, self.repairs + 1);
        Ok(())
    }

    async fn adopt(&self, standing: Standing) -> Result<(), ApiError> {
        if !standing.record.needs_coordinator()
            && !self.queries.ledger.outlook(&standing.record).await?.recording_exists
        {
            let reason = "the stored answer is lost, and its recording has been deleted";
            return Err(ApiError::new(ErrorCode::AnswerLost, reason));
        }
        self.queries.adopt(standing).await
    }

    /// Waits for a call to the coordinator, but only while etcd still names it the owner. A paused
    /// process gives no error, and a mere timeout could not tell it from a slow link.
    async fn while_owned<T>(
        &self,
        owner: &Owner,
        deadline: Instant,
        call: impl Future<Output = Result<T, contrail_peers::Error>>,
    ) -> Option<T> {
        let deposed = async {
            sleep(SUSPECT_AFTER).await;
            let ledger = &self.queries.ledger;
            while ledger.owner(self.id).await.map_or(true, |now| now.as_ref() == Some(owner)) {
                sleep(OWNER_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = call => {
                outcome.inspect_err(|error| tracing::debug!(query = %self.id, %error)).ok()
            }
            _ = timeout_at(deadline, deposed) => None,
        }
    }
}
