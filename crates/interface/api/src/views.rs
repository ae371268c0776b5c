//! Bounded views of a recording and of an answer, for people.

use contrail_recording::ChannelInfo;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Big, Gaps, Moment, PolicyNote, RecordingName};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum EventSide {
    Input,
    Output,
}

/// An event, with all of its bytes or a stretch of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Excerpt {
    /// The ID of its recording, where the events of several come together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording_name: Option<String>,
    pub side: EventSide,
    pub number: Big,
    /// Nanoseconds since 1970.
    pub time: Big,
    pub channel: u32,
    /// What the channel stands for, if the run says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel_info: Option<ChannelInfo>,
    pub instruction: Big,
    /// Of the event's first byte.
    pub position: Big,
    /// Of the whole event.
    pub length: u32,
    /// Where in the event `hex` begins.
    pub offset: u32,
    pub hex: String,
    /// The bytes that match the search, or take part in the answer, as ascending offsets in the
    /// event, each `[first, last]`.
    pub marked: Vec<[u32; 2]>,
    /// In a list of an answer's events: later stretches that take part in it, or match the search.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further: Vec<Passage>,
    /// In such a list: how many bytes take part beyond the last stretch.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub marked_left_out: u32,
}

/// Its fields are those of an `Excerpt`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    pub offset: u32,
    pub hex: String,
    pub marked: Vec<[u32; 2]>,
}

impl From<Excerpt> for Passage {
    fn from(Excerpt { offset, hex, marked, .. }: Excerpt) -> Passage {
        Passage { offset, hex, marked }
    }
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ExcerptRequest {
    /// Where in the event to begin.
    pub offset: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct EventSearch {
    /// Both, if absent.
    pub side: Option<EventSide>,
    /// Bytes that an event must contain, in hex.
    pub contains: Option<String>,
    /// A regular expression that an event must match, in place of `contains`.
    pub matches: Option<String>,
    pub ignore_case: Option<bool>,
    /// Finds `contains` only as whole words. An index then skips most of a run.
    pub whole_word: Option<bool>,
    /// The other end of the event's connection: `10.1.2.3`, `10.1.2.3:4567` or `10.1.0.0/16`.
    pub peer: Option<String>,
    /// The earliest time.
    pub from: Option<Moment>,
    /// The latest time.
    pub to: Option<Moment>,
    pub first_channel: Option<u32>,
    pub last_channel: Option<u32>,
    /// The previous page's `next`.
    pub start: Option<Big>,
}

/// In the order of the run. A page searches only so much, so it may be empty and have a `next`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    /// Present if the run's start has expired. Nothing before that is covered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    /// Present if the search reaches back before this time: the run's earlier events have expired.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_before: Option<Big>,
    /// On the last page of a search that reaches past this time: the run's later events are not in this recording.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_after: Option<Big>,
    /// If several events of a channel split the text, this has the one in which it ends.
    pub events: Vec<Excerpt>,
    /// The other events that hold a part of such a text. They may be on an earlier page too.
    #[serde(default)]
    #[schema(required = true)]
    pub earlier_parts: Vec<Excerpt>,
    /// How many further events may fit the `peer`, but have no known peer: their connection's start has expired, or a traffic file gave no addresses for it.
    #[serde(default)]
    pub unknown_peers: Big,
    /// The instruction from which to search on.
    pub next: Option<Big>,
}

/// Beyond the first four, the parameters are those of a search in one recording.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ManyEventsSearch {
    /// A pattern of the recordings' names, in which `*` stands for any text.
    pub names: Option<String>,
    /// `KEY=VALUE`, or several with commas between them.
    pub labels: Option<String>,
    /// Names or patterns, with commas between them. The first page fails as `unknown_recording` unless each
    /// fits a recording that is to be searched.
    pub expect: Option<String>,
    /// The earliest time, with its date.
    pub from: Option<Moment>,
    /// The latest time, with its date.
    pub to: Option<Moment>,
    pub side: Option<EventSide>,
    pub contains: Option<String>,
    pub matches: Option<String>,
    pub ignore_case: Option<bool>,
    pub whole_word: Option<bool>,
    pub peer: Option<String>,
    pub first_channel: Option<u32>,
    pub last_channel: Option<u32>,
    /// The previous page's `next`.
    pub start: Option<String>,
    /// Search up to so many recordings side by side, and give their pages as `following`. By default 1, and at most 512.
    pub pages: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ManyEventsPage {
    /// The one that this page is about. It is absent if none is left that fits.
    pub recording: Option<RecordingName>,
    pub events: Vec<Excerpt>,
    pub earlier_parts: Vec<Excerpt>,
    /// How many further events may fit the `peer`, but have no known peer: their connection's start has expired, or a traffic file gave no addresses for it.
    #[serde(default)]
    pub unknown_peers: Big,
    /// Why the rest of this recording cannot be searched.
    pub failure: Option<ApiError>,
    /// What this recording lacks of the wanted time, up to when the search began.
    #[serde(flatten)]
    pub gaps: Gaps,
    /// How many come after this one. Of distant ones, each claim is counted.
    pub recordings_left: u32,
    pub next: Option<String>,
    /// With `pages`: the pages that follow this one. Go on from the `next` of the last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub following: Vec<ManyEventsPage>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TimelineRequest {
    /// The default is the time of the first event.
    pub from: Option<Moment>,
    /// The default is the time of the last event.
    pub to: Option<Moment>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct WindowRequest {
    pub from: Option<Moment>,
    pub to: Option<Moment>,
}

/// The part of a run between two times.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Window {
    /// Present if the run's start has expired. Nothing before that is covered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    /// The first nanosecond of `from`, if that was given.
    pub from: Option<Big>,
    /// The last nanosecond of `to`, if that was given.
    pub to: Option<Big>,
    /// The call of the first input that is not before the window, or else the run's end. It is 0
    /// without `from`.
    pub first_instruction: Big,
    /// The call of the first input after the window, or else the run's end.
    pub last_instruction: Big,
}

/// How many events fall into each of some equal columns of time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Timeline {
    /// Present if the run's start has expired. Nothing before that is covered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_from: Option<crate::KeptFrom>,
    pub from: Big,
    pub to: Big,
    pub inputs: Vec<f64>,
    pub outputs: Vec<f64>,
    /// There were too many events to count, so each block of the index was spread over its time.
    pub estimated: bool,
}

/// Sinks and sources are positions or event numbers, by the query's grain.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AnswerPageRequest {
    pub first_sink: Option<Big>,
    pub first_source: Option<Big>,
    /// Sinks are passed over until one draws on this source.
    pub drawing_on: Option<Big>,
}

/// Some outputs of an answer, some of the inputs that those draw on, and the ties between them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AnswerPage {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub outputs: Vec<Excerpt>,
    /// For each of the outputs, the last input on its channel before it, if one was found.
    pub requests: Vec<Option<Excerpt>>,
    pub inputs: Vec<Excerpt>,
    pub ties: Vec<Tie>,
    /// The `first_sink` of the next outputs, if there are any yet.
    pub next_sink: Option<Big>,
    /// The `first_source` of more inputs that these same outputs draw on.
    pub next_source: Option<Big>,
    /// The rows were so long that the page ends early, perhaps within its last output.
    pub cut_short: bool,
    /// The query is running, and may add to this page.
    pub growing: bool,
}

/// Neighbouring bytes of an output that have the same sources.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tie {
    pub sink: Stretch,
    /// Those on this page.
    pub sources: Vec<Stretch>,
    /// How many bytes, or events, the whole set has.
    pub size: Big,
    /// The least of that set.
    pub first_source: Big,
}

/// An excerpt's place in its list, and the first and the last offset of some bytes in its event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stretch {
    pub excerpt: u32,
    pub first: u32,
    pub last: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct PictureRequest {
    /// The previous picture's `next_sink`.
    pub first_sink: Option<Big>,
}

/// The events that take part in an answer, by time and channel.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Picture {
    #[serde(flatten)]
    pub note: PolicyNote,
    pub from: Big,
    pub to: Big,
    /// How many equal parts that time is cut into.
    pub columns: u32,
    pub inputs: Panel,
    pub outputs: Panel,
    /// Where the rest begins, if the answer is unfinished or too large to draw at once.
    pub next_sink: Option<Big>,
    /// Looking up the events took too long, so the later ones are missing.
    pub cut_short: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Panel {
    pub events: Big,
    /// Whether they are nearly all that could have taken part, so that the answer says little.
    pub nearly_all: bool,
    /// In order of channel. Many channels are grouped by their magnitude.
    pub lanes: Vec<Lane>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lane {
    pub first_channel: u32,
    pub last_channel: u32,
    /// Only those with events, in order.
    pub cells: Vec<Cell>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cell {
    pub column: u32,
    pub events: Big,
    /// The least of their sinks or sources. A page begins with them if this is its `first_sink`, or
    /// both its `first_source` and its `drawing_on`.
    pub first: Big,
}

impl Excerpt {
    /// Says which recording it is from.
    pub fn of(self, RecordingName { id, name, .. }: &RecordingName) -> Excerpt {
        Excerpt { recording: Some(id.clone()), recording_name: Some(name.clone()), ..self }
    }
}

/// From the start of a recording.
impl From<ManyEventsSearch> for EventSearch {
    fn from(search: ManyEventsSearch) -> EventSearch {
        EventSearch {
            side: search.side,
            contains: search.contains,
            matches: search.matches,
            ignore_case: search.ignore_case,
            whole_word: search.whole_word,
            peer: search.peer,
            from: search.from,
            to: search.to,
            first_channel: search.first_channel,
            last_channel: search.last_channel,
            start: None,
        }
    }
}
