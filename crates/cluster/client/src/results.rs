//! Reads an answer to its end, over as many connections as it takes.

use std::time::Duration;

use bytes::Bytes;
use contrail_answers::{Cursor, Expander};
use contrail_api::{
    AnswerSummary, Big, COMPACT_ROWS, ErrorCode, NOTE_MARK, Note, Progress, ResultsFormat,
    ResultsRequest, SinkRange,
};
use memchr::memchr;
use reqwest::Response;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep, timeout};

use crate::failover::describe;
use crate::queries::query_path;
use crate::{Client, Error, Node};

/// A node sends progress twice a second, so one that is this quiet is stuck.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// A saved query outlives an outage of the whole cluster, so its reader waits longer than usual.
const RETRY_TIMEOUT_FACTOR: u32 = 10;
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
const NOTE_BYTES_MAX: usize = 1 << 20;
/// Compact rows are expanded until they have this many bytes, and then handed out.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct Results {
    client: Client,
    path: String,
    through: Option<Big>,
    /// With the node that it comes from.
    response: Option<(Response, usize)>,
    /// How often another node has overtaken the one that was being read.
    moves: u32,
    /// Piece from `response`, and not yet looked at.
    unread: Bytes,
    /// The beginning of a note whose end has not arrived.
    note: Vec<u8>,
    cursor: Cursor,
    /// `None` if the node sends canonical rows, as one of an older release does.
    expander: Option<Expander>,
    /// Whole lines that the cursor has let through, and that have not been handed out.
    rows: Bytes,
    /// Of all rows, if the stream is of all.
    digest: Option<Sha256>,
    progress: Option<Progress>,
    /// When the first connection failed, of those since the query was last seen to move.
    failing_since: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    /// One or more whole lines of the canonical answer.
    Rows(Bytes),
    Progress(Progress),
    /// Every row has been handed out. Nothing follows.
    End(AnswerSummary),
}

impl Client {
    /// The rows whose sink is above `after`. Nothing is sent before the first [`Results::next`].
    pub fn results(&self, id: &str, after: Option<u64>) -> Results {
        self.results_in(id, SinkRange { after: after.map(Big), through: None })
    }

    /// The same for any range of sinks.
    pub fn results_in(&self, id: &str, range: SinkRange) -> Results {
        Results {
            client: self
                .clone()
                .with_retry_timeout(self.retry_timeout().saturating_mul(RETRY_TIMEOUT_FACTOR)),
            path: query_path(id, "/results"),
            through: range.through,
            response: None,
            moves: 0,
            unread: Bytes::new(),
            note: Vec::new(),
            cursor: Cursor::after(range.after.map(|sink| sink.0)),
            expander: None,
            rows: Bytes::new(),
            digest: (range == SinkRange::default()).then(Sha256::new),
            progress: None,
            failing_since: None,
        }
    }

    /// The whole canonical text, for an answer that fits in memory.
    pub async fn answer(&self, id: &str) -> Result<String, Error> {
        let (mut results, mut text) = (self.results(id, None), String::new());
        loop {
            match results.next().await? {
                Piece::Rows(rows) => text.push_str(&String::from_utf8_lossy(&rows)),
                Piece::Progress(_) => {}
                Piece::End(_) => return Ok(text),
            }
        }
    }
}

impl Results {
    /// Fails if the query failed or was cancelled, or if for a long time no node could serve it, or
    /// none had room to compute an on-demand answer.
    pub async fn next(&mut self) -> Result<Piece, Error> {
        loop {
            let problem = match self.next_on_this_connection().await {
                Err(Error::Unreachable(problem)) => problem,
                Err(Error::Api(refusal)) if refusal.code == ErrorCode::Busy => {
                    self.response = None;
                    let waited = self.failing_since.get_or_insert_with(Instant::now).elapsed();
                    if waited >= self.client.retry_timeout() {
                        return Err(refusal.into());
                    }
                    sleep(Duration::from_secs(refusal.retry_after_seconds.unwrap_or(1).into()))
                        .await;
                    continue;
                }
                Ok(Piece::Progress(progress)) => {
                    if self.progress.replace(progress.clone()).as_ref() != Some(&progress) {
                        self.failing_since = None;
                    }
                    return Ok(Piece::Progress(progress));
                }
                outcome => {
                    self.failing_since = None;
                    return outcome;
                }
            };
            let connection = self.response.take();
            let failing_for = self.failing_since.get_or_insert_with(Instant::now).elapsed();
            // Connecting has used up a retry timeout of its own.
            let Some((_, node)) = connection.filter(|_| failing_for < self.client.retry_timeout())
            else {
                return Err(Error::Unreachable(problem));
            };
            self.client.abandon(node).await;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn next_on_this_connection(&mut self) -> Result<Piece, Error> {
        loop {
            if !self.rows.is_empty() {
                return self.take_rows().map(Piece::Rows);
            } else if self.response.is_none() || self.unread.is_empty() {
                self.unread = self.receive().await?;
            } else if !self.note.is_empty() || self.unread[0] == NOTE_MARK {
                if let Some(note) = self.take_note()? {
                    return self.heed(note);
                }
            } else {
                let before_note = memchr(NOTE_MARK, &self.unread).unwrap_or(self.unread.len());
                self.rows = self.cursor.feed(&self.unread.split_to(before_note));
            }
        }
    }

    fn take_rows(&mut self) -> Result<Bytes, Error> {
        let rows = match &mut self.expander {
            Some(expander) => (expander.expand(&mut self.rows, PIECE_BYTES))
                .map_err(|error| Error::Garbled(error.to_string()))?,
            None => std::mem::take(&mut self.rows),
        };
        self.digest.iter_mut().for_each(|digest| digest.update(&rows));
        Ok(rows)
    }

    async fn receive(&mut self) -> Result<Bytes, Error> {
        let (response, node) = match &mut self.response {
            Some(response) => response,
            None => {
                self.note.clear();
                let after = self.cursor.restart().map(Big);
                let request = ResultsRequest {
                    after,
                    through: self.through,
                    format: ResultsFormat::Canonical,
                };
                let build = |node: &Node| {
                    node.stream(&self.path).query(&request).header(ACCEPT, COMPACT_ROWS)
                };
                let opening = self.client.exchange_at(build, |response| async { Ok(response) });
                let opened = self.response.insert(opening.await?);
                let is_compact =
                    opened.0.headers().get(CONTENT_TYPE).is_some_and(|it| it == COMPACT_ROWS);
                self.expander = is_compact.then(Expander::default);
                opened
            }
        };
        let chunk = async {
            match timeout(SILENCE_MAX, response.chunk()).await {
                Ok(Ok(Some(chunk))) => Ok(chunk),
                Ok(Ok(None)) => Err(Error::Unreachable("the stream had no end marker".into())),
                Ok(Err(error)) => Err(Error::Unreachable(describe(error))),
                Err(_) => Err(Error::Unreachable("the node fell silent".into())),
            }
        };
        self.client.unless_overtaken(*node, &mut self.moves, chunk).await
    }

    fn take_note(&mut self) -> Result<Option<Note>, Error> {
        let newline = memchr(b'\n', &self.unread);
        let length = newline.map_or(self.unread.len(), |newline| newline + 1);
        self.note.extend_from_slice(&self.unread.split_to(length));
        if newline.is_none() && self.note.len() <= NOTE_BYTES_MAX {
            return Ok(None);
        }
        let note = serde_json::from_slice(&std::mem::take(&mut self.note)[1..]);
        note.map(Some).map_err(|error| Error::Garbled(format!("a note is unreadable: {error}")))
    }

    fn heed(&self, note: Note) -> Result<Piece, Error> {
        match note {
            Note::Progress(progress) => Ok(Piece::Progress(progress)),
            Note::Error(error) if error.code == ErrorCode::Unavailable => {
                Err(Error::Unreachable(error.message))
            }
            Note::Error(error) => Err(error.into()),
            Note::End(summary) => {
                let digest = self.digest.clone().map(|digest| hex::encode(digest.finalize()));
                match digest.zip(summary.sha256.clone()) {
                    Some((found, told)) if found != told => {
                        Err(Error::Garbled(format!("its SHA-256 is {found}, and should be {told}")))
                    }
                    _ => Ok(Piece::End(summary)),
                }
            }
        }
    }
}
