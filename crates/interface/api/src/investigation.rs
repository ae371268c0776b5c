//! Views for the further questions: a crash, a variable, decisions, and the events of a large answer.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Big, Code, EventSide, Excerpt, PolicyNote};

/// Where a run that ended in a fault stood.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Crash {
    pub reason: String,
    /// How many instructions completed before the one that is to blame. That is the faulting one,
    /// or the jump that led to a bad address.
    pub instruction: Big,
    /// Absent if the run left its code without a jump.
    pub assembly: Option<String>,
    /// The registers that held the bad address, target or call number at that moment.
    pub operands: Vec<Operand>,
    /// That instruction, and then each caller, also those that it was inlined into. At most 64.
    pub stack: Vec<Frame>,
    /// If the guest is an interpreter, the same for its script.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub script_stack: Vec<crate::Code>,
    /// The last message that the guest had received.
    pub request: Option<Excerpt>,
}

impl Crash {
    pub const FRAMES_MAX: usize = 64;
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Operand {
    /// Such as `a0`.
    pub register: String,
    /// As a query's `state` names it.
    pub number: u8,
    pub value: u32,
    pub variable: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Frame {
    pub pc: u32,
    pub code: Code,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct VariableRequest {
    /// Such as `total`, `shop.orders[3].price` or `main.c:total`.
    pub name: String,
    /// The variable is read at the end of this time. The default is the end of the run.
    pub time: Option<crate::Moment>,
}

/// A global variable or a part of one, just before the first input that is later than some time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Variable {
    /// Present if the run's start has expired. Nothing before that is covered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    pub address: u32,
    pub size: u32,
    /// How many instructions had completed.
    pub instruction: Big,
    /// Its first 64 bytes.
    pub hex: String,
    /// Present for a bit field. The other fields then describe the bytes that hold it, and since
    /// taint is by byte, its sources include those of its neighbours there.
    pub bits: Option<BitField>,
    /// By its type, such as `1.08`, `-5`, `true`, `RED` or `{id = 7, price = 1.5}`. `...` stands for
    /// whatever is left out of a large value. Null if the guest has no debug information on it.
    pub value: Option<String>,
    /// Such as `double` or `struct order[4]`. Null whenever `value` is.
    pub type_name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BitField {
    /// Counted from the lowest bit of the first byte.
    pub first: u32,
    pub count: u32,
    /// In decimal, and perhaps negative.
    pub value: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReplyRequest {
    /// Find only `last_input`, on the output's own channel. The answer is then `cut_short`.
    pub last_only: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestOfReply {
    /// Present if the run's start has expired. Nothing before that is covered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    pub reply: Excerpt,
    /// Absent unless just one input can be its request. That is on the output's channel, or on any
    /// if no input has come on that one.
    pub request: Option<Excerpt>,
    /// Present if several can be.
    pub candidates: Option<Candidates>,
    /// The latest input that can be its request.
    pub last_input: Option<Excerpt>,
    /// The search reached its limit, or what has expired, so it is unknown which earlier inputs can be the request.
    pub cut_short: bool,
}

/// The inputs that can be a reply's request: every earlier message on its channel, or on any
/// channel if its own has had none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Candidates {
    pub count: Big,
    pub first: Excerpt,
    pub last: Excerpt,
    /// The request may also be an earlier input, which has expired with the start of the run.
    #[serde(default)]
    pub may_have_expired: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DecisionsRequest {
    /// The most suspects to list, and the most lines: from 1 to 1,000. The default is 50.
    pub limit: Option<u32>,
}

/// The answer to a query about `branches`, by source line. The counts and the sets are exact. The
/// order is a guess.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Decisions {
    #[serde(flatten)]
    pub note: PolicyNote,
    /// The input whose call starts the range, which whoever chose the range took for the request.
    /// It is never among the suspects.
    pub request: Option<Excerpt>,
    /// Present in place of `request` if the range covers several inputs that can be the request.
    /// They count as any other input does.
    pub candidates: Option<Candidates>,
    /// The request, or the last candidate, is on another channel than the reply.
    pub across_channels: bool,
    /// The range that was looked at, with both ends.
    pub first_instruction: Big,
    pub last_instruction: Big,
    /// The output whose call ends the range.
    pub reply: Option<Excerpt>,
    /// How many decisions read a selected input.
    pub decisions: Big,
    /// How many inputs they read, apart from the request.
    pub inputs: Big,
    /// How many lines they are on.
    pub line_count: u32,
    /// Those with suspects, the likeliest first, and then others in the order of the run.
    pub lines: Vec<DecisionLine>,
    /// The answer or the range was too long, so later decisions are missing.
    pub cut_short: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DecisionLine {
    pub code: Code,
    /// Of its first decision.
    pub pc: u32,
    /// How many instructions completed before its first decision.
    pub instruction: Big,
    pub decisions: Big,
    /// The likeliest inputs, each listed under the line that makes it most likely.
    pub suspects: Vec<Suspect>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Suspect {
    /// From 1, among all the suspects.
    pub rank: u32,
    pub input: Excerpt,
    /// Whether the decision also read the request.
    pub with_request: bool,
    /// How many other inputs the decision read, apart from the request.
    pub others: Big,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    #[default]
    Earliest,
    Latest,
    /// Those with the most bytes in the answer come first.
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Grouping {
    /// By the first word of each event, which is usually the kind of request.
    Word,
    Channel,
    Minute,
    /// By the client's address, or by the address and port that the guest dialled.
    Peer,
    /// By the port on which the connection was accepted, at either end.
    Port,
    /// By what the regular expression `field` takes from the event.
    Field,
}

/// How the bytes of a connection divide into requests and replies, which must come in the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Framing {
    /// HTTP/1.0 and HTTP/1.1.
    Http,
    /// Each request and each reply is one line.
    Lines,
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AnswerEventsRequest {
    pub side: EventSide,
    /// Bytes that an event must contain, in hex.
    pub contains: Option<String>,
    /// A regular expression that an event must match, in place of `contains`.
    pub matches: Option<String>,
    pub ignore_case: Option<bool>,
    /// Finds `contains` only as whole words.
    pub whole_word: Option<bool>,
    /// The other end of the event's connection: `10.1.2.3`, `10.1.2.3:4567` or `10.1.0.0/16`.
    pub peer: Option<String>,
    pub order: Option<Order>,
    pub group: Option<Grouping>,
    /// Groups by this regular expression's first group, or else by its whole match. Without a framing, an
    /// event gets every value that its connection allows, as in `ann or bob`.
    pub field: Option<String>,
    /// Gives each byte the `field` of its own request. An event is counted in the group of each of its bytes.
    #[param(inline)]
    pub framing: Option<Framing>,
    /// In place of `framing`, a regular expression for the first line of each request.
    pub requests: Option<String>,
    /// With `requests`, a regular expression for the first line of each reply.
    pub replies: Option<String>,
    /// With `group`, only the events of the group that has this name.
    pub within: Option<String>,
    /// The number of the previous page's last event.
    pub after: Option<Big>,
    /// For a query that goes across services, that event's `recording`.
    pub after_in: Option<String>,
    /// For such a query, also the events by which the flow went from one service to the next.
    pub crossings: Option<bool>,
    /// Takes a flow that is not `complete` as it is. Otherwise its events are `cut_short`.
    pub partial: Option<bool>,
}

/// The events of one side that take part in an answer, searched, sorted and grouped.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AnswerEvents {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub events: Big,
    /// Whether they are nearly all that could have taken part, so that the answer says little.
    pub nearly_all: bool,
    /// No selected input came before a selected sink, so the answer is empty under any policy.
    pub backward: bool,
    /// The answer is empty because the query selects nothing on this side.
    pub unselected: Option<EventSide>,
    /// How many fit the search, and are within the group.
    pub matching: Big,
    /// How many of those are on earlier pages.
    pub skipped: Big,
    /// The next 50 of those.
    pub listed: Vec<Excerpt>,
    /// How many further events may fit the `peer`, but have no known peer: their connection's start has expired, or a traffic file gave no addresses for it.
    #[serde(default)]
    pub unknown_peers: Big,
    /// All their groups, the largest first. After 10,000 groups, the rest make one, named `(others)`.
    pub groups: Vec<EventGroup>,
    /// The answer is unfinished or too large, so only its beginning was looked at.
    pub cut_short: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventGroup {
    pub name: String,
    pub events: Big,
    /// The number of its earliest event.
    pub first: Big,
    /// Of that event, where the events of several recordings come together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording_name: Option<String>,
}
