//! What clients sent and got back, one line of JSON for each exchange.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::{LazyLock, Mutex};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use contrail_query::Policy;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

const FILE_NAME: &str = "history.jsonl";
/// The client that reads everything back once the faults are over.
pub(crate) const AUDITOR: &str = "auditor";

/// Since 1970.
pub(crate) type Seconds = f64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exchange {
    pub client: String,
    /// A URL, or the program that chose one.
    pub node: String,
    pub began: Seconds,
    pub ended: Seconds,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    IssueToken,
    /// `token` is an ID, here and in the next.
    RevokeToken {
        token: String,
    },
    /// Any request that only shows whether the token lets its holder in.
    UseToken {
        token: String,
    },
    BeginUpload {
        recording: String,
    },
    PutChunk {
        recording: String,
        chunk: String,
    },
    /// Its success acknowledges the recording.
    Save {
        recording: String,
        run: usize,
        chunks: Vec<String>,
    },
    /// Runs a continuous recorder to its end. Each length that it acknowledges is a `Save`.
    Record,
    HarmRecorder(Harm),
    /// `hash` names a chunk, or the manifest if it is the recording's own ID.
    Fetch {
        recording: String,
        hash: String,
    },
    FindClaim {
        recording: String,
    },
    Delete {
        recording: String,
    },
    Change {
        claim: String,
        change: Change,
    },
    /// Looks for the claim in the list, and reads each of its lengths.
    Inspect {
        claim: String,
    },
    ListRecordings,
    /// Starts linking, or asks how far it is.
    Link {
        recording: String,
        policy: Policy,
    },
    Unlink {
        recording: String,
        policy: Policy,
    },
    Submit(Submission),
    Status {
        query: String,
    },
    Cancel {
        query: String,
    },
    Results {
        query: String,
        after: Option<u64>,
        through: Option<u64>,
    },
    ListQueries,
    Explain(Inquiry),
    Search(Inquiry),
    Recall(Recall),
    /// Asks whether a length is still in the catalog.
    Describe,
    ListFollowers,
    /// Waits until the service's follower has linked its newest length. It is too large if the follower has stopped.
    AwaitFollower,
}

/// Replays a length of an echo whose past expires, and asks for all of its flows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recall {
    pub recording: String,
    /// The positions that the list said it has, up to but not including `end`.
    pub first: u64,
    pub end: u64,
    /// When the last message that it lacks was sent.
    pub dropped_until: Option<Seconds>,
    /// Whether it was listed after a hold, which has not been released.
    pub is_held: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Recollection {
    Answer(Digest),
    Expired,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Harm {
    CutOff,
    Paused,
    Killed,
}

/// What an owner does to a claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Change {
    Save,
    Delete,
    Hold,
    Release,
    /// Makes this the only reader.
    Share {
        reader: String,
    },
    Label {
        key: String,
        value: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inspection {
    /// The claims that have the name, with a suffix or without.
    pub found: Vec<Claim>,
    /// The IDs of acknowledged lengths.
    pub unreadable: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub held: bool,
    pub labels: BTreeMap<String, String>,
    pub readers: Vec<String>,
}

/// How far a run had come when a continuous recorder saved it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Length {
    pub outputs: u64,
    pub output_bytes: u64,
}

/// A request for an explanation, or for one page of a search.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    pub recording: String,
    pub run: usize,
    /// A place among the run's own.
    pub lookup: usize,
    /// The `next` of the page before.
    pub start: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub mark: Mark,
    pub recording: String,
    pub run: usize,
    pub question: usize,
    /// The query is not to use the linked graph.
    pub cold: bool,
    /// Set if a continuous recorder made the recording, which may have only a beginning of the run.
    pub length: Option<Length>,
}

/// A submission's idempotency key. It is also written into the query, as a sink that lies far past
/// the end of any run, so that a saved query shows which submission made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Mark(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "most replies are a status, the largest")]
pub(crate) enum Reply {
    /// Nothing came back, so the request may or may not have taken effect.
    Lost(String),
    /// Something came back that the API does not describe.
    Garbled(String),
    Refused(Refusal),
    Done,
    Saved {
        recording: String,
    },
    Object {
        blake3: String,
    },
    Inspection(Inspection),
    Graph(GraphState),
    Query(Status),
    Queries(Vec<Status>),
    Rows(Rows),
    Explanation(Explanation),
    Events(EventPage),
    Recollection(Recollection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum GraphState {
    Linking,
    Linked,
    TooLarge,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Explanation {
    pub flows: bool,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub kind: String,
    pub instruction: String,
    pub from: Option<Place>,
    pub to: Option<Place>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub register: Option<String>,
    pub byte: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EventPage {
    pub events: Vec<FoundEvent>,
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FoundEvent {
    pub side: String,
    pub number: String,
    pub instruction: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Refusal {
    pub code: String,
    pub message: String,
    pub retry_after_seconds: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    pub id: String,
    pub state: State,
    pub mark: Option<Mark>,
    #[serde(default)]
    pub coordinator: String,
    #[serde(default)]
    pub attempts: u32,
    pub progress: Option<Progress>,
    pub answer: Option<Digest>,
    /// If so, it has no digest.
    #[serde(default)]
    pub is_on_demand: bool,
    /// Of the rows that came in the reply to a submission.
    pub rows_in_reply: Option<Digest>,
    pub error: Option<Refusal>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum State {
    #[default]
    Running,
    Done,
    Failed,
    Cancelled,
}

/// The parts of a query's progress that change only when it moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub epochs: u32,
    pub epochs_done: u32,
    pub epochs_reused: u32,
    pub instructions_done: String,
    #[serde(default)]
    pub epochs_moved: u32,
    pub forward_epochs: Option<u32>,
    pub backward_epochs: Option<u32>,
    pub answer_bytes: String,
    pub warmth: String,
    #[serde(default)]
    pub method: Option<String>,
    #[serde(default)]
    pub method_reason: Option<String>,
}

/// Stands for some canonical text. The numbers are strings, as the API writes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub rows: String,
    pub bytes: String,
    pub sha256: String,
}

/// What one connection to a query's results delivered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub text: Digest,
    pub last_sink: Option<u64>,
    pub ending: Ending,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ending {
    /// The end marker, which describes the whole answer.
    End(Digest),
    /// The end marker of a stream of sets, which came before the SHA-256 was known.
    EndOfSets {
        rows: String,
        bytes: String,
    },
    /// The end marker of an answer that is computed as it is read, whose figures are only estimates.
    EndOnDemand,
    /// A command exited with success.
    Exited,
    Error(Refusal),
    /// The connection failed or fell silent, or the client hung up.
    Broken(String),
}

#[derive(Debug)]
pub(crate) struct Writer {
    file: Mutex<File>,
    failure: SetOnce<io::Error>,
}

impl Writer {
    pub(crate) fn append_to(folder: &Path) -> Result<Writer> {
        let path = folder.join(FILE_NAME);
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Writer { file: Mutex::new(file), failure: SetOnce::new() })
    }

    pub(crate) fn write(&self, exchange: &Exchange) {
        let mut line = serde_json::to_vec(exchange).expect("an exchange is JSON");
        line.push(b'\n');
        if let Err(error) = self.file.lock().unwrap().write_all(&line) {
            _ = self.failure.set(error);
        }
    }

    /// Does the work, unless a write fails first: a history with a hole proves nothing.
    pub(crate) async fn while_whole(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            biased;
            error = self.failure.wait() => bail!("cannot write the history: {error}"),
            outcome = work => outcome,
        }
    }
}

/// In the order in which the exchanges ended.
pub(crate) fn read(folder: &Path) -> Result<Vec<Exchange>> {
    let path = folder.join(FILE_NAME);
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut exchanges: Vec<Exchange> = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        let place = || format!("{}, line {}", path.display(), index + 1);
        exchanges.push(serde_json::from_str(&line?).with_context(place)?);
    }
    exchanges.sort_by(|one, other| one.ended.total_cmp(&other.ended));
    Ok(exchanges)
}

/// Never jumps, even if this machine's clock is set meanwhile.
pub(crate) fn now() -> Seconds {
    static START: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    (START.0.duration_since(UNIX_EPOCH).unwrap_or_default() + START.1.elapsed()).as_secs_f64()
}

impl Mark {
    pub(crate) const LEAST: u64 = 1 << 62;

    pub(crate) fn fresh() -> Mark {
        Mark(rand::random_range(Mark::LEAST..u64::MAX))
    }
}

impl Submission {
    /// One that is not `cold` reads the graph, once its recording is linked.
    pub(crate) fn fresh(recording: String, run: usize, question: usize, cold: bool) -> Submission {
        Submission { mark: Mark::fresh(), recording, run, question, cold, length: None }
    }
}

impl Status {
    pub(crate) fn reads_graph(&self) -> bool {
        self.progress.as_ref().is_some_and(|progress| progress.warmth == "linked")
    }
}

impl Progress {
    pub(crate) fn has_only_scouts(&self) -> bool {
        self.method.as_deref() == Some("scouts")
    }

    pub(crate) fn uses_hubs(&self) -> bool {
        self.method_reason.as_ref().is_some_and(|reason| reason.ends_with("has a hub"))
    }

    pub(crate) fn streams_blocks(&self) -> bool {
        self.method.as_deref() == Some("blocks")
    }
}

impl Digest {
    pub(crate) fn of(text: &[u8]) -> Digest {
        Digest {
            rows: text.iter().filter(|&&byte| byte == b'\n').count().to_string(),
            bytes: text.len().to_string(),
            sha256: hex::encode(<sha2::Sha256 as sha2::Digest>::digest(text)),
        }
    }
}

impl Rows {
    /// Of `text`, only whole lines count.
    pub(crate) fn new(text: &[u8], ending: Ending) -> Rows {
        let whole = text.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
        let text = if ending == Ending::Exited { text } else { &text[..whole] };
        let last_sink = String::from_utf8_lossy(text).lines().next_back().and_then(sink_of);
        Rows { text: Digest::of(text), last_sink, ending }
    }

    pub(crate) fn is_complete(&self) -> bool {
        !matches!(self.ending, Ending::Error(_) | Ending::Broken(_))
    }
}

impl Request {
    pub(crate) fn inquiry(&self) -> Option<&Inquiry> {
        match self {
            Request::Explain(inquiry) | Request::Search(inquiry) => Some(inquiry),
            _ => None,
        }
    }
}

impl Reply {
    pub(crate) fn answers_an_inquiry(&self) -> bool {
        matches!(self, Reply::Explanation(_) | Reply::Events(_))
    }

    /// The code of an error, whether it came in place of a stream or at the end of one.
    pub(crate) fn code(&self) -> Option<&str> {
        match self {
            Reply::Refused(refusal) | Reply::Rows(Rows { ending: Ending::Error(refusal), .. }) => {
                Some(&refusal.code)
            }
            _ => None,
        }
    }

    /// Whether it leaves open what happened, so that a client should ask again.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self, Reply::Lost(_) | Reply::Rows(Rows { ending: Ending::Broken(_), .. }))
            || matches!(self.code(), Some("unavailable" | "internal"))
    }
}

pub(crate) fn sink_of(line: &str) -> Option<u64> {
    line.split_once('\t')?.0.parse().ok()
}
