//! Submitting queries, watching them, and reading their answers.

use contrail_query::Row;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Across, ApiError, Big, SourcePattern, Spec};

/// The header that makes a submission safe to repeat.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// The media type of canonical rows in their shorter spelling, which a reader may accept.
pub const COMPACT_ROWS: &str = "text/vnd.contrail.compact";
/// The media type of the format `sets`.
pub const SETS: &str = "application/vnd.contrail.sets";
/// In a canonical stream, begins each line that is a [`Note`] and not a row.
pub const NOTE_MARK: u8 = b'#';

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQuery {
    /// The recording's ID, the start of that, its name, or `NAME@TIME`.
    pub recording: String,
    pub query: Spec,
    /// Answers by replaying, even if the recording is linked.
    // It gains an answer that owes nothing to the graph, so set it to check a linked answer
    // (`journal/one-benchmark-program.md`). Off by default, since it is slower: a narrow query on
    // 5e9 instructions of routing took 1.23 s cold, and a median of 0.055 s linked
    // (`journal/earlier-documents/benchmarks.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cold: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub across: Option<Across>,
    /// The status has the terms that it became.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub matching: Option<SourcePattern>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueryStatus {
    pub id: String,
    #[serde(default)]
    pub kind: JobKind,
    pub state: QueryState,
    pub user: String,
    pub recording: String,
    pub query: Spec,
    /// Present if it follows its flow into other recordings. Its answer is then read as its `flow`
    /// and its `events`, and `query` and `progress` are those of its first step and its latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub across: Option<Across>,
    /// What the query's policy does not follow, as a sentence to show beside the answer.
    #[serde(default)]
    #[schema(required = true)]
    pub not_followed: String,
    /// Present if the run's start had expired. Both ends of the answer are clipped to what follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    /// The name of the node that coordinates it, or did so last.
    pub coordinator: String,
    /// How many times a node has begun to coordinate it.
    pub attempts: u32,
    pub submitted_unix_milliseconds: Big,
    pub ended_unix_milliseconds: Option<Big>,
    /// Absent from a list while it runs, and while its coordinator cannot be reached.
    pub progress: Option<Progress>,
    /// Present once it is done.
    pub answer: Option<AnswerSummary>,
    /// Present once it has failed or been cancelled.
    pub error: Option<ApiError>,
    /// The whole answer as canonical text. Only the reply to a submission has it, and only if the
    /// query was answered at once in at most 32 KiB. Otherwise read its results.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
}

/// A link is saved, watched and cancelled as a query is. Its `query` gives only its policy, and its
/// answer is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum JobKind {
    #[default]
    Query,
    Link,
}

/// Only `running` ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum QueryState {
    Running,
    Done,
    Failed,
    Cancelled,
}

/// How far the present attempt has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// It grows when a slow epoch is split.
    pub epochs: u32,
    /// Those whose summary is sealed, including the reused ones.
    pub epochs_done: u32,
    /// Those whose summary was there already.
    pub epochs_reused: u32,
    /// How many times an epoch was given to another worker.
    pub epochs_moved: u32,
    /// In the span that the query covers.
    pub instructions: Big,
    pub instructions_done: Big,
    /// How many epochs the forward pass has crossed, if the query has one.
    pub forward_epochs: Option<u32>,
    /// The same for the backward pass.
    pub backward_epochs: Option<u32>,
    pub workers: u32,
    pub answer_bytes: Big,
    pub warmth: Warmth,
    /// CPU time on all workers together.
    pub core_seconds: f64,
    /// A guess at when the replay will end, from its rate so far and from its slowest epoch.
    pub seconds_left: Option<f64>,
    /// `lookup`, `interactive`, `batch` or `bulk`. The earlier class is served first.
    #[serde(default)]
    pub class: Option<String>,
    /// `graph`, `scouts`, `summaries`, a `race` of those two, or `blocks`. It may change while the query runs,
    /// and every method gives the same answer.
    #[serde(default)]
    pub method: Option<String>,
    /// Why that method was chosen, in words for people.
    #[serde(default)]
    pub method_reason: Option<String>,
    #[serde(default)]
    pub held: Held,
}

/// What a query holds on all workers together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Held {
    /// The tasks that have memory. Each has a core too, unless it is suspended.
    pub tasks: u32,
    pub memory_bytes: Big,
    /// Its own files, and the summaries of its span, which other queries may share.
    pub disk_bytes: Big,
}

/// The epochs of a running query, in order. There are none before it is planned, after its end, or
/// while its coordinator cannot be reached. Of very many, only an even sample is listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct EpochList {
    pub epochs: Vec<EpochProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EpochProgress {
    pub first_instruction: Big,
    pub instructions: Big,
    pub instructions_done: Big,
    /// The name of the node that has it, which is empty while none does.
    pub worker: String,
    pub sealed: bool,
    pub reused: bool,
    /// Whether the backward pass has crossed it, or has no need to.
    pub backward: bool,
    /// The same for the forward pass.
    pub forward: bool,
    /// How often an idle node took it from a slow one.
    pub thefts: u32,
    /// How often it moved for any other reason, such as an error or a lost node.
    pub retries: u32,
}

/// How many of the summaries were there already: none, some or all. A linked query needs none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Warmth {
    #[default]
    Cold,
    Mixed,
    Warm,
    Linked,
}

/// Describes the whole canonical text, wherever a stream of it began or ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnswerSummary {
    /// Exact for a stored answer, and an estimate for one that is `on_demand`.
    pub rows: Big,
    /// The same holds as for `rows`.
    pub bytes: Big,
    /// Only a stored answer has one. The `end` of the format `sets` may come before it is known.
    pub sha256: Option<String>,
    /// The answer is too large to store, so each range of it is computed when it is read.
    #[serde(default)]
    pub on_demand: bool,
}

/// The most ranges that an answer is divided into.
pub const RANGES_MAX: u32 = 4096;

/// Some of an answer's rows. An absent end is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SinkRange {
    /// The range begins with the next sink after this.
    pub after: Option<Big>,
    /// The last sink in the range.
    pub through: Option<Big>,
}

/// In ascending order. Each row of the answer lies in exactly one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RangeList {
    pub ranges: Vec<SinkRange>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RangesRequest {
    /// From 1 to 4,096. A query with few sinks gets fewer.
    pub count: u32,
}

/// A line of a results stream that is not a row. The last line is an `end` or an `error`; a
/// stream that stops without one was broken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Note {
    Progress(Progress),
    End(AnswerSummary),
    Error(ApiError),
}

/// A row in the `ndjson` format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JsonRow {
    pub sink: Big,
    /// Maximal runs in ascending order, each `[first, last]`.
    pub sources: Vec<[Big; 2]>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ResultsRequest {
    /// The last sink that the client has. Only later rows are sent.
    pub after: Option<Big>,
    /// The last sink that it wants.
    pub through: Option<Big>,
    #[serde(default)]
    #[param(inline, required = false)]
    pub format: ResultsFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ResultsFormat {
    /// Each line is a `JsonRow` or a `Note`.
    #[default]
    Ndjson,
    /// The canonical text, and each `Note` on a line of its own after a `#`.
    Canonical,
    /// Blocks of sets, and between them each `Note` on a line after a `#`. It is far shorter and
    /// quicker. Its `end` does not wait for the text's SHA-256.
    Sets,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct QueryFilter {
    pub user: Option<String>,
    pub state: Option<QueryState>,
    /// Queries are listed unless this asks for links.
    pub kind: Option<JobKind>,
    /// The previous page's `next`.
    pub after: Option<String>,
}

/// The newest first. A page may be empty and still have a `next`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueryPage {
    pub queries: Vec<QueryStatus>,
    pub next: Option<String>,
}

impl JobKind {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            JobKind::Query => "query",
            JobKind::Link => "link",
        }
    }
}

impl QueryState {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            QueryState::Running => "running",
            QueryState::Done => "done",
            QueryState::Failed => "failed",
            QueryState::Cancelled => "cancelled",
        }
    }
}

impl Warmth {
    /// As JSON spells it.
    pub fn name(self) -> &'static str {
        match self {
            Warmth::Cold => "cold",
            Warmth::Mixed => "mixed",
            Warmth::Warm => "warm",
            Warmth::Linked => "linked",
        }
    }
}

impl From<Row> for JsonRow {
    fn from(row: Row) -> JsonRow {
        let sources = row.sources.iter().map(|run| [Big(run.first), Big(run.last)]).collect();
        JsonRow { sink: Big(row.sink), sources }
    }
}
