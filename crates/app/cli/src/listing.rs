//! Choosing events, and showing them to a person or as JSON.

use anyhow::anyhow;
use contrail_api::{Big, EventSide, Excerpt};
use contrail_machine::{Channel, Event, EventNumber, InstructionCount, Position, Time};
use contrail_query::{Range, Term};
use contrail_recording::Side;
use serde::Serialize;

use crate::{exit::bad_input, values, words};

/// How much of one event a person sees without `--all`.
const LINES_MAX: usize = 6;

#[derive(Debug, clap::Args)]
pub(crate) struct Filter {
    /// List only events on this channel, or on these: 7, or 7-9
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    channel: Option<Range>,
    /// List only events at this time or later: 2026-03-02T06:15:00 (UTC), or nanoseconds
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    from: Option<Time>,
    /// List only events at this time or earlier
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    to: Option<Time>,
}

#[derive(Debug, Default, clap::Args)]
pub(crate) struct Style {
    /// The most events to list
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// List every event, with all of its bytes
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Print one JSON object
    #[arg(long)]
    pub(crate) json: bool,
}

/// An event with its bytes, some of which may be picked out.
#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) side: Side,
    pub(crate) event: Event,
    pub(crate) bytes: Vec<u8>,
    /// Ascending offsets within the event.
    pub(crate) marked: Vec<Range>,
}

impl Filter {
    pub(crate) fn term(&self) -> anyhow::Result<Term> {
        let (first, last) = (self.from.unwrap_or(Time(0)), self.to.unwrap_or(Time(u64::MAX)));
        if first > last {
            return Err(bad_input(anyhow!("--from is later than --to")));
        }
        let time = Range { first: first.0, last: last.0 };
        Ok(Term { channels: self.channel.unwrap_or(Range::ALL), time, ..Term::EVERYTHING })
    }
}

impl Style {
    pub(crate) fn limit(&self) -> usize {
        if self.all { usize::MAX } else { self.limit }
    }

    /// A heading and the bytes, each line with its newline.
    pub(crate) fn text(&self, entry: &Entry) -> String {
        if self.all { entry.text_within(usize::MAX) } else { entry.text() }
    }
}

impl Entry {
    pub(crate) fn text(&self) -> String {
        self.text_within(LINES_MAX)
    }

    /// Its number and its first line, to stand under a reply.
    pub(crate) fn in_brief(&self) -> String {
        let excerpt = words::excerpt(&self.bytes, &[], 1);
        let (first, rest) = excerpt.split_once('\n').unwrap_or_default();
        let more = if rest.is_empty() { "" } else { "..." };
        format!("input {}: {}{more}", self.event.number, first.trim_start())
    }

    fn text_within(&self, lines_max: usize) -> String {
        let Entry { side, event, bytes, marked } = self;
        let size = match marked[..] {
            [] => words::counted(event.len.into(), "byte"),
            [only] if only.first == only.last => format!("byte {} of {}", only.first, event.len),
            _ => format!("bytes {} of {}", words::runs(marked), event.len),
        };
        let (time, channel) = (words::time(event.time), words::channel(event.channel));
        let excerpt = words::excerpt(bytes, marked, lines_max);
        format!("{} {}  {time}  {channel}  {size}\n{excerpt}", noun(*side), event.number)
    }
}

/// An excerpt that begins with its event's first byte. It may lack the last.
impl From<&Excerpt> for Entry {
    fn from(excerpt: &Excerpt) -> Entry {
        let event = Event {
            number: EventNumber(excerpt.number.0),
            position: Position(excerpt.position.0),
            len: excerpt.length,
            channel: Channel(excerpt.channel),
            time: Time(excerpt.time.0),
            instruction: InstructionCount(excerpt.instruction.0),
        };
        let side = if excerpt.side == EventSide::Input { Side::Inputs } else { Side::Outputs };
        let bytes = hex::decode(&excerpt.hex).expect("the views write hex");
        Entry { side, event, bytes, marked: Vec::new() }
    }
}

impl Serialize for Entry {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Entry { side, event, bytes, marked } = self;
        let json = serde_json::json!({
            "side": noun(*side),
            "number": event.number,
            "time": Big(event.time.0),
            "channel": event.channel,
            "instruction": event.instruction,
            "position": event.position,
            "length": event.len,
            "hex": hex::encode(bytes),
            "text": String::from_utf8_lossy(bytes),
            "marked": pairs(marked),
        });
        json.serialize(serializer)
    }
}

pub(crate) fn noun(side: Side) -> &'static str {
    match side {
        Side::Inputs => "input",
        Side::Outputs => "output",
    }
}

/// Ranges as a query writes them.
pub(crate) fn pairs(ranges: &[Range]) -> Vec<[u64; 2]> {
    ranges.iter().map(|range| [range.first, range.last]).collect()
}
