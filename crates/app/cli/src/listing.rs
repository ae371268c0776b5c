//! Choosing events, and showing them to a person or as JSON.

use anyhow::anyhow;
use contrail_api::{Big, EventSearch, EventSide, Excerpt, Framing, Grouping, Moment, Order};
use contrail_machine::{Channel, Event, EventNumber, InstructionCount, Position, Time};
use contrail_query::{Peers, Range, Term};
use contrail_recording::{ChannelInfo, EventBytes, Legend, Matching, Needle, Recording, Side};
use contrail_views::{EventFilter, OTHER_GROUPS, Sifting};
use serde::{Serialize, ser::SerializeMap};

use crate::{exit::bad_input, help, local, output, text::Text, values, words};

const LISTED_BY_DEFAULT: usize = 20;
/// How much of one event a person sees without `--all`.
const LINES_MAX: usize = 6;
/// The most that showing an event takes, for each of its bytes. It is held twice, and then as hex or
/// as UTF-8 with a mark for each bad byte.
const BYTES_HELD_PER_BYTE: u64 = 6;
/// The same if it is shown whole as text, where each byte may have a line and a caret of its own.
const BYTES_HELD_PER_BYTE_OF_WHOLE_TEXT: u64 = 32;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = help::FILTERS)]
pub(crate) struct Filter {
    /// List only events on this channel, or on these: 7, or 7-9
    #[arg(long, value_name = "RANGE", value_parser = values::range)]
    channel: Option<Range>,
    /// List only events at this time or later, in UTC: 06:15, 2026-03-02, or 2026-03-02T06:15:00
    #[arg(long, value_name = "TIME")]
    from: Option<Moment>,
    /// List only events up to the end of this time: 06:15 includes 06:15:59
    #[arg(long, value_name = "TIME")]
    to: Option<Moment>,
}

/// What an event must hold, and who must be at the other end of its connection.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = help::FILTERS)]
pub(crate) struct Search {
    /// List only events that contain this text, even if it spans several. Escapes: \n \r \t \\ \x1b
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    contains: Option<Text>,
    /// List only events that this regular expression matches
    #[arg(long, alias = "regex", value_name = "REGEX", conflicts_with = "contains")]
    #[arg(allow_hyphen_values = true)]
    matches: Option<String>,
    /// Ignore case in all texts and regular expressions
    #[arg(long, short = 'i')]
    ignore_case: bool,
    /// Match --contains only as whole words. The first such search builds an index for later ones
    #[arg(long, short = 'w', requires = "contains")]
    whole_word: bool,
    /// List only events of connections with this peer: 10.1.2.3, 10.1.2.3:4567 or 10.1.0.0/16
    #[arg(long, value_name = "ADDRESS")]
    peer: Option<Peers>,
}

/// Which of an answer's events to list, and how.
#[derive(Debug, clap::Args)]
pub(crate) struct Sift {
    #[command(flatten)]
    search: Search,
    /// Count the events by word (their first), channel, minute, peer or port
    #[arg(long, value_name = "KEY", value_parser = values::word::<Grouping>)]
    #[arg(help_heading = help::GROUPS)]
    group: Option<Grouping>,
    /// Count the events by a value in their messages, such as a customer: the first group of this regular expression
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true)]
    #[arg(help_heading = help::GROUPS)]
    field: Option<String>,
    /// Match each reply to its request by this protocol. Otherwise --field may say `ann or bob`
    #[arg(long, value_name = "http|lines", value_parser = values::word::<Framing>, requires = "field")]
    #[arg(help_heading = help::GROUPS)]
    framing: Option<Framing>,
    /// In place of --framing: a request begins at each line that this regular expression matches
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true, conflicts_with = "framing")]
    #[arg(requires_all = ["field", "replies"])]
    #[arg(help_heading = help::GROUPS)]
    requests: Option<String>,
    /// With --requests: a reply begins at each line that this regular expression matches
    #[arg(long, value_name = "REGEX", allow_hyphen_values = true, requires = "requests")]
    #[arg(help_heading = help::GROUPS)]
    replies: Option<String>,
    /// List the events of one group, or all that could have this value of --field
    #[arg(long, value_name = "NAME", allow_hyphen_values = true)]
    #[arg(help_heading = help::GROUPS)]
    within: Option<String>,
    /// Sort the events: earliest, latest, or bytes (most bytes in the answer first)
    #[arg(long, value_name = "ORDER", value_parser = values::word::<Order>)]
    #[arg(help_heading = help::OUTPUT)]
    sort: Option<Order>,
}

#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = help::OUTPUT)]
pub(crate) struct Style {
    /// List at most this many [default: 20, but --json has every group]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// List everything, and show each event in full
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
    pub(crate) channel_info: Option<ChannelInfo>,
    /// Given where the events of several recordings come together.
    pub(crate) recording_name: Option<String>,
}

impl Filter {
    pub(crate) fn times(&self) -> (Option<Moment>, Option<Moment>) {
        (self.from, self.to)
    }

    pub(crate) async fn term(&self, recording: &Recording) -> anyhow::Result<Term> {
        let clock_lead = recording.facts().clock_lead;
        if self.to.is_some() && clock_lead > 0 {
            say!(
                "The recorder's clock was set back, so some events have a time that is up to {:.3?} too \
                 late. --to reaches that much further.",
                std::time::Duration::from_nanos(clock_lead)
            );
        }
        let time = times_between(self.from, self.to, recording).await?;
        let time = contrail_api::with_clock_lead(time, clock_lead);
        Ok(Term { channels: self.channel.unwrap_or(Range::ALL), time, ..Term::EVERYTHING })
    }
}

impl Search {
    pub(crate) fn filter(&self) -> anyhow::Result<EventFilter> {
        let Text(text) = self.contains.clone().unwrap_or_default();
        let matching = Matching { ignores_case: self.ignore_case, whole_words: self.whole_word };
        let needle = Needle::new(text, self.matches.as_deref(), matching);
        let needle = needle.map_err(|problem| bad_input(anyhow!(problem)))?;
        Ok(EventFilter { needle, peers: self.peer })
    }

    /// Asks a node for the events that hold the same, whatever their peers.
    pub(crate) fn request(&self) -> EventSearch {
        EventSearch {
            contains: self.contains.as_ref().map(|Text(text)| hex::encode(text)),
            matches: self.matches.clone(),
            ignore_case: Some(self.ignore_case),
            whole_word: Some(self.whole_word),
            ..EventSearch::default()
        }
    }
}

impl Sift {
    pub(crate) fn ignores_case(&self) -> bool {
        self.search.ignore_case
    }

    /// `room` is the memory for one event.
    pub(crate) fn sifting(&self, style: &Style, room: u64) -> anyhow::Result<Sifting> {
        let sifting = Sifting {
            filter: self.search.filter()?,
            order: self.sort.unwrap_or_default(),
            merges_recordings: self.sort.is_some(),
            within: self.within.clone(),
            limit: style.limit(),
            // The text counts the values of a field.
            lists_every_group: if style.json {
                style.limit.is_none()
            } else {
                self.field.is_some()
            },
            folds_program_files: !style.all && !style.json,
            event_bytes_max: Some(room),
            ..Sifting::default()
        };
        let (requests, replies) = (self.requests.as_deref(), self.replies.as_deref());
        let sifting = (sifting.grouped(self.group, self.field.as_deref(), self.search.ignore_case))
            .and_then(|it| it.framed(self.framing, requests, replies, self.search.ignore_case));
        let problem = match sifting {
            Err(problem) => problem,
            Ok(Sifting { grouping: None, within: Some(_), .. }) => {
                "--within needs --group or --field".into()
            }
            Ok(_) if self.within.as_deref() == Some(OTHER_GROUPS) => {
                format!(
                    "{OTHER_GROUPS} stands for many small groups; list them with --all, and give one to --within"
                )
            }
            Ok(sifting) => return Ok(sifting),
        };
        Err(bad_input(anyhow!(problem)))
    }
}

impl Style {
    /// Reads an event that is to be shown, unless that would take more than `room` bytes.
    pub(crate) fn read(
        &self,
        side: Side,
        reader: &mut EventBytes,
        event: Event,
        marked: Vec<Range>,
        room: u64,
    ) -> anyhow::Result<Entry> {
        let per_byte = match self.all && !self.json {
            true => BYTES_HELD_PER_BYTE_OF_WHOLE_TEXT,
            false => BYTES_HELD_PER_BYTE,
        };
        // The answer holds each marked run too.
        let needed = u64::from(event.len) * per_byte + 2 * size_of_val(&marked[..]) as u64;
        check_room(side, &event, needed, room)?;
        Ok(Entry {
            side,
            event,
            bytes: reader.of(&event)?.to_vec(),
            marked,
            channel_info: None,
            recording_name: None,
        })
    }

    pub(crate) fn limit(&self) -> usize {
        if self.all { usize::MAX } else { self.limit.unwrap_or(LISTED_BY_DEFAULT) }
    }

    /// A heading and the bytes, each line with its newline.
    pub(crate) fn text(&self, entry: &Entry) -> String {
        if self.all { entry.text_within(usize::MAX) } else { entry.text() }
    }
}

impl Entry {
    /// Adds what its channel stands for.
    pub(crate) fn described(self, legend: &mut Legend) -> anyhow::Result<Entry> {
        Ok(Entry { channel_info: legend.describe(self.side, &self.event)?, ..self })
    }

    pub(crate) fn of(self, recording_name: Option<&str>) -> Entry {
        Entry { recording_name: recording_name.map(Into::into), ..self }
    }

    pub(crate) fn text(&self) -> String {
        self.text_within(LINES_MAX)
    }

    /// Its number and its first line, to stand under a reply.
    pub(crate) fn in_brief(&self) -> String {
        let excerpt = words::excerpt(&self.bytes, &[], 1);
        let (first, rest) = excerpt.split_once('\n').unwrap_or_default();
        let more = if rest.is_empty() { "" } else { "..." };
        format!("{} {}: {}{more}", self.side, self.event.number, first.trim_start())
    }

    fn text_within(&self, lines_max: usize) -> String {
        let Entry { side, event, bytes, marked, channel_info, recording_name } = self;
        let size = match marked[..] {
            [] => words::counted(event.len.into(), "byte"),
            [only] if only.first == only.last => format!("byte {} of {}", only.first, event.len),
            _ => format!("bytes {} of {}", words::runs(marked), event.len),
        };
        let (time, channel) =
            (words::time(event.time), words::channel(event.channel, channel_info.as_ref()));
        let mut excerpt = words::excerpt(bytes, marked, lines_max);
        if let unread @ 1.. = u64::from(event.len) - bytes.len() as u64 {
            excerpt += &format!(
                "    (and {} more, which `contrail events` shows)\n",
                words::counted(unread, "byte")
            );
        }
        let name = recording_name.as_ref().map_or(String::new(), |name| format!("{name}  "));
        format!("{name}{} {}  {time}  {channel}  {size}\n{excerpt}", noun(*side), event.number)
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
        Entry {
            side,
            event,
            bytes,
            marked: Vec::new(),
            channel_info: excerpt.channel_info.clone(),
            recording_name: None,
        }
    }
}

/// Ranges as a query writes them.
pub(crate) struct Pairs<'a>(pub(crate) &'a [Range]);

impl Serialize for Pairs<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|range| [range.first, range.last]))
    }
}

impl Serialize for Entry {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Entry { side, event, bytes, marked, channel_info, recording_name } = self;
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("channel", &event.channel)?;
        if let Some(info) = channel_info {
            map.serialize_entry("channel_info", info)?;
        }
        map.serialize_entry("hex", &hex::encode(bytes))?;
        map.serialize_entry("instruction", &event.instruction)?;
        map.serialize_entry("length", &event.len)?;
        map.serialize_entry("marked", &Pairs(marked))?;
        map.serialize_entry("number", &event.number)?;
        map.serialize_entry("position", &event.position)?;
        if let Some(name) = recording_name {
            map.serialize_entry("recording_name", name)?;
        }
        map.serialize_entry("side", noun(*side))?;
        map.serialize_entry("text", &String::from_utf8_lossy(bytes))?;
        map.serialize_entry("time", &Big(event.time.0))?;
        map.end()
    }
}

/// From the start of `from` to the end of `to`. A time of day takes its date from the run.
pub(crate) async fn times_between(
    from: Option<Moment>,
    to: Option<Moment>,
    recording: &Recording,
) -> anyhow::Result<Range> {
    if from.or(to).is_none() {
        return Ok(Range::ALL);
    }
    let (Time(first), Time(last)) = recording.time_span().await?.unwrap_or_default();
    contrail_api::times_between(from, to, Range { first, last }).map_err(bad_input)
}

/// An empty result must not suggest that the peer was absent, if the run could have named none.
pub(crate) fn say_if_without_peers(
    filter: &EventFilter,
    recording: &Recording,
    name: Option<&str>,
) -> anyhow::Result<()> {
    if filter.peers.is_some() && Legend::new(recording).has_no_connections()? {
        say!(
            "--peer matches nothing in {}, whose guest has channels without network addresses. \
             Use --channel instead.",
            output::escaped(name.unwrap_or("this run"))
        );
    }
    Ok(())
}

pub(crate) fn check_room(side: Side, event: &Event, needed: u64, room: u64) -> anyhow::Result<()> {
    let problem = || format!("{side} {} is too long to read in this much memory", event.number);
    if needed <= room { Ok(()) } else { Err(local::over_budget(problem())) }
}

pub(crate) fn noun(side: Side) -> &'static str {
    match side {
        Side::Inputs => "input",
        Side::Outputs => "output",
    }
}
