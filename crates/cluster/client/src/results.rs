//! Reads an answer to its end, over as many connections as it takes.

use std::time::Duration;

use bytes::Bytes;
use contrail_api::{
    AnswerSummary, Big, ErrorCode, Note, Progress, ResultsFormat, ResultsRequest, SinkRange,
};
use contrail_query::sets::{Block, Cursor, Gatherer, Size, Speller};
use reqwest::Response;
use tokio::time::{Instant, sleep, timeout};

use crate::connections::PING_TIMEOUT;
use crate::failover::{Watch, describe};
use crate::frames::{Frame, Frames};
use crate::queries::query_path;
use crate::{Client, Error, Node};

/// A node sends progress twice a second, so one that is this quiet is stuck.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// A saved query outlives an outage of the whole cluster, so its reader waits longer than usual.
const RETRY_TIMEOUT_FACTOR: u32 = 10;
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
/// Text is handed out in pieces of this size, which stay in a core's cache.
const PIECE_BYTES: usize = 256 << 10;
const KEPT_TEXT_BYTES: usize = 256 << 20;

#[derive(Debug)]
pub struct Results {
    client: Client,
    path: String,
    range: SinkRange,
    /// With the node that it comes from.
    response: Option<(Response, usize)>,
    watch: Watch,
    frames: Frames,
    cursor: Cursor,
    gatherer: Gatherer,
    /// The blocks of whole rows that have not been handed out.
    whole: std::vec::IntoIter<Block>,
    speller: Speller,
    progress: Option<Progress>,
    /// When the first connection failed, of those since the query was last seen to move.
    failing_since: Option<Instant>,
    /// Connections keep breaking while bytes arrive, as they do if pings wait behind those bytes.
    is_link_thin: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Piece<Rows = Bytes> {
    Rows(Rows),
    Progress(Progress),
    /// Every row has been handed out. Nothing follows. A long text's `sha256` may not be known yet.
    End(AnswerSummary),
}

impl Client {
    pub(crate) fn for_saved_query(&self) -> Client {
        self.clone().with_retry_timeout(self.retry_timeout().saturating_mul(RETRY_TIMEOUT_FACTOR))
    }

    /// The rows whose sink is above `after`. Nothing is sent before the first [`Results::next`].
    pub fn results(&self, id: &str, after: Option<u64>) -> Results {
        self.results_in(id, SinkRange { after: after.map(Big), through: None })
    }

    /// The same for any range of sinks.
    pub fn results_in(&self, id: &str, range: SinkRange) -> Results {
        Results {
            client: self.for_saved_query(),
            path: query_path(id, "/results"),
            range,
            response: None,
            watch: Watch::of_stream(),
            frames: Frames::default(),
            cursor: Cursor::between(range.after.map(|sink| sink.0), None),
            gatherer: Gatherer::default(),
            whole: Vec::new().into_iter(),
            speller: Speller::new(KEPT_TEXT_BYTES),
            progress: None,
            failing_since: None,
            is_link_thin: false,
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
    /// Like [`Results::next_block`], but the rows come as canonical text. That may be cut within a row,
    /// whose rest then follows without fail.
    pub async fn next(&mut self) -> Result<Piece, Error> {
        loop {
            let mut text = Vec::new();
            self.speller.spell(&mut text, PIECE_BYTES);
            if !text.is_empty() {
                return Ok(Piece::Rows(text.into()));
            }
            match self.next_block().await? {
                Piece::Rows(block) => self.speller.push(&block)?,
                Piece::Progress(progress) => return Ok(Piece::Progress(progress)),
                Piece::End(summary) => return Ok(Piece::End(summary)),
            }
        }
    }

    /// A set's slices come only once all of them have arrived.
    ///
    /// Fails if the query failed or was cancelled, or if for a long time no node could serve it, or
    /// none had room to compute an on-demand answer.
    pub async fn next_block(&mut self) -> Result<Piece<Block>, Error> {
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

    async fn next_on_this_connection(&mut self) -> Result<Piece<Block>, Error> {
        loop {
            if let Some(block) = self.whole.next() {
                return Ok(Piece::Rows(block));
            }
            match if self.response.is_some() { self.frames.next()? } else { None } {
                Some(Frame::Note(note)) => return self.heed(note),
                Some(Frame::Block(block)) => {
                    let Some(new) = self.cursor.feed(block)? else { continue };
                    (self.whole, self.failing_since) = (self.gatherer.push(new).into_iter(), None);
                }
                None => {
                    let chunk = self.receive().await?;
                    self.frames.extend(&chunk);
                }
            }
        }
    }

    async fn receive(&mut self) -> Result<Bytes, Error> {
        let (response, node) = match &mut self.response {
            Some(response) => response,
            None => {
                self.frames = Frames::default();
                self.watch.begin_anew();
                let (after, through) = (self.cursor.last_sink().map(Big), self.range.through);
                let request = ResultsRequest { after, through, format: ResultsFormat::Sets };
                let stream = if self.is_link_thin { Node::thin_stream } else { Node::stream };
                let build = |node: &Node| stream(node, &self.path).query(&request);
                let opening = self.client.exchange_at(build, |response| async { Ok(response) });
                self.response.insert(opening.await?)
            }
        };
        let chunk = async {
            let began = Instant::now();
            match timeout(SILENCE_MAX, response.chunk()).await {
                Ok(Ok(Some(chunk))) => Ok(chunk),
                Ok(Ok(None)) => Err(Error::Unreachable("the stream had no end marker".into())),
                Ok(Err(error)) => {
                    self.is_link_thin |=
                        self.failing_since.is_some() && began.elapsed() < PING_TIMEOUT;
                    Err(Error::Unreachable(describe(error)))
                }
                Err(_) => Err(Error::Unreachable("the node stopped responding".into())),
            }
        };
        self.client.unless_overtaken(*node, &mut self.watch, chunk).await
    }

    fn heed(&self, note: Note) -> Result<Piece<Block>, Error> {
        match note {
            Note::Progress(progress) => Ok(Piece::Progress(progress)),
            Note::Error(error) if error.code == ErrorCode::Unavailable => {
                Err(Error::Unreachable(error.message))
            }
            Note::Error(error) => Err(error.into()),
            Note::End(summary) => {
                let (found, told) = (
                    self.cursor.passed(),
                    Size { rows: summary.rows.0, text_bytes: summary.bytes.0 },
                );
                let is_counted = self.range == SinkRange::default() && !summary.on_demand;
                if self.cursor.open_text_bytes() > 0 || is_counted && found != told {
                    return Err(Error::Garbled(format!(
                        "it has {found:?}, and should have {told:?}"
                    )));
                }
                Ok(Piece::End(summary))
            }
        }
    }
}
