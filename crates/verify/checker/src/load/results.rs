//! Reading an answer, over as many connections and nodes as it takes.

use std::time::Duration;

use contrail_query::sets::{BLOCK_MARK, Block, Header, Joiner};
use contrail_query::{Range, Row};
use rand::seq::IteratorRandom;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::http::{self, Call, Client, GAVE_UP, Pending, RETRY_PAUSE, SILENCE};
use crate::history::{Digest, Ending, Refusal, Reply, Request, Rows, sink_of};

/// A client that hangs up on purpose does so after at most this many bytes of rows.
const HANG_UP_BYTES_MAX: usize = 1 << 20;
/// The others do so only in a large answer, after up to this many, so that cursors fall into every
/// stored part.
const LATE_HANG_UP_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, Copy, Debug)]
enum Format {
    Canonical,
    Ndjson,
    Sets,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Note {
    Progress(serde::de::IgnoredAny),
    End { rows: String, bytes: String, sha256: Option<String>, on_demand: bool },
    Error(Refusal),
}

#[derive(Debug, Deserialize)]
struct JsonRow {
    sink: String,
    sources: Vec<[String; 2]>,
}

/// One connection's settings, and the rows that it has delivered.
#[derive(Debug)]
struct Connection<'a> {
    pending: Pending<'a>,
    format: Format,
    patience: Duration,
    hang_up_bytes: usize,
    text: Vec<u8>,
    joiner: Joiner,
}

/// Reads until the answer's end or an error that is final, and says whether it was the end. Half of
/// the connections are dropped midway, and the cursor then resumes on any node. `connected` is told
/// each node in turn.
pub(super) async fn follow(client: &Client, query: &str, connected: impl Fn(&str)) -> bool {
    follow_range(client, query, None, None, connected).await
}

/// Reads the rows between two sinks of `oracle`, the answer that the query should have. Each bound
/// is the sink of some row, or the number before it.
pub(super) async fn read_some_range(client: &Client, query: &str, oracle: &str) {
    let draw = || {
        let sink = oracle.lines().choose(&mut rand::rng()).and_then(sink_of).unwrap_or_default();
        sink.saturating_sub(rand::random_range(0..=1))
    };
    let (one, other) = (draw(), draw());
    let after = rand::random::<bool>().then_some(one.min(other));
    follow_range(client, query, after, Some(one.max(other)), |_| {}).await;
}

async fn follow_range(
    client: &Client,
    query: &str,
    mut after: Option<u64>,
    through: Option<u64>,
    connected: impl Fn(&str),
) -> bool {
    let mut silences = 0;
    loop {
        let node = client.any_node();
        connected(node);
        let scale = HANG_UP_BYTES_MAX >> rand::random_range(0..HANG_UP_BYTES_MAX.ilog2());
        let mut connection = Connection {
            pending: client.begin(node, Request::Results { query: query.into(), after, through }),
            format: [Format::Canonical, Format::Ndjson, Format::Sets][rand::random_range(0..3)],
            patience: http::patience(silences),
            hang_up_bytes: match rand::random() {
                true => rand::random_range(1..=scale),
                false => rand::random_range(2 * HANG_UP_BYTES_MAX..LATE_HANG_UP_BYTES_MAX),
            },
            text: Vec::new(),
            joiner: Joiner::default(),
        };
        let reply = connection.read(client, node, query, after, through).await;
        connection.close(reply.clone());
        match &reply {
            reply if !reply.is_open() && reply.code() != Some("busy") => {
                return matches!(reply, Reply::Rows(rows) if rows.is_complete());
            }
            Reply::Rows(Rows { last_sink: Some(sink), .. }) => (after, silences) = (Some(*sink), 0),
            reply => {
                let silent = Ending::Broken(SILENCE.into());
                silences += u32::from(matches!(reply, Reply::Rows(rows) if rows.ending == silent));
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

impl Connection<'_> {
    async fn read(
        &mut self,
        client: &Client,
        node: &str,
        query: &str,
        after: Option<u64>,
        through: Option<u64>,
    ) -> Reply {
        let format = format!("{:?}", self.format).to_lowercase();
        let cursor = after.map(|sink| format!("&after={sink}")).unwrap_or_default();
        let bound = through.map(|sink| format!("&through={sink}")).unwrap_or_default();
        let path = format!("/v1/queries/{query}/results?format={format}{cursor}{bound}");
        let call = Call::get(Request::Results { query: query.into(), after, through }, path);
        let opening = async { http::accept(client.build(node, &call).send().await).await };
        let mut response = match timeout(self.patience, opening).await {
            Ok(Ok(response)) => response,
            Ok(Err(reply)) => return reply,
            Err(_) => return self.broken(SILENCE),
        };
        let mut unread = Vec::new();
        loop {
            match timeout(self.patience, response.chunk()).await {
                Ok(Ok(Some(bytes))) => unread.extend(bytes),
                Ok(Ok(None)) => return self.broken("it stopped with no marker"),
                Ok(Err(error)) => return self.broken(&error.to_string()),
                Err(_) => return self.broken(SILENCE),
            }
            let mut rest = &unread[..];
            while let Some(line) =
                self.whole_frame(rest).and_then(|length| rest.split_off(..length))
            {
                match self.take(line) {
                    Some(None) if self.text.len() < self.hang_up_bytes => {}
                    Some(None) => return self.broken("the client hung up"),
                    Some(Some(ending)) => return Reply::Rows(Rows::new(&self.text, ending)),
                    None => return Reply::Garbled(String::from_utf8_lossy(line).into()),
                }
            }
            unread.drain(..unread.len() - rest.len());
        }
    }

    /// The length of the line or the block that `bytes` begin with, if that is known.
    fn whole_frame(&self, bytes: &[u8]) -> Option<usize> {
        match (self.format, bytes) {
            (Format::Sets, [BLOCK_MARK, ..]) => {
                Header::read(bytes).map_or(Some(bytes.len()), |header| Some(header?.1))
            }
            _ => Some(memchr::memchr(b'\n', bytes)? + 1),
        }
    }

    /// Gives nothing for a line that makes no sense, and otherwise the ending, if it is one.
    fn take(&mut self, line: &[u8]) -> Option<Option<Ending>> {
        let note = match (self.format, line) {
            (Format::Canonical | Format::Sets, [b'#', note @ ..]) => note,
            (Format::Sets, block) => {
                let block = Block::split_from(&mut block.to_vec().into()).ok()??;
                let rows = self.joiner.push(&block).ok()?;
                rows.into_iter()
                    .flat_map(|rows| rows.rows())
                    .for_each(|row| row.write_canonical(&mut self.text));
                return Some(None);
            }
            (Format::Canonical, row) => {
                self.text.extend(row);
                return Some(None);
            }
            (Format::Ndjson, line) => match serde_json::from_slice::<JsonRow>(line) {
                Ok(row) => {
                    row.parse()?.write_canonical(&mut self.text);
                    return Some(None);
                }
                Err(_) => line,
            },
        };
        Some(match serde_json::from_slice(note).ok()? {
            Note::Progress(_) => None,
            Note::End { on_demand: true, .. } => Some(Ending::EndOnDemand),
            Note::End { rows, bytes, sha256: Some(sha256), .. } => {
                Some(Ending::End(Digest { rows, bytes, sha256 }))
            }
            Note::End { rows, bytes, sha256: None, .. } => Some(
                matches!(self.format, Format::Sets).then_some(Ending::EndOfSets { rows, bytes })?,
            ),
            Note::Error(refusal) => Some(Ending::Error(refusal)),
        })
    }

    fn close(mut self, reply: Reply) {
        self.text.clear();
        self.pending.reply = reply;
    }

    fn broken(&self, reason: &str) -> Reply {
        Reply::Rows(Rows::new(&self.text, Ending::Broken(reason.into())))
    }
}

/// A stream that never ends is abandoned at last, and the rows that it gave must still be judged.
impl Drop for Connection<'_> {
    fn drop(&mut self) {
        if !self.text.is_empty() {
            self.pending.reply = self.broken(GAVE_UP);
        }
    }
}

impl JsonRow {
    fn parse(&self) -> Option<Row> {
        let run = |[first, last]: &[String; 2]| {
            Some(Range { first: first.parse().ok()?, last: last.parse().ok()? })
        };
        let sources = self.sources.iter().map(run).collect::<Option<_>>()?;
        Some(Row { sink: self.sink.parse().ok()?, sources })
    }
}
