//! Printing the events of an answer as they are read, since there may be more than memory holds.

use std::{cmp::Reverse, collections::BinaryHeap, io::Write};

use contrail_api::{Big, EventGroup, not_followed};
use contrail_machine::Event;
use contrail_query::Query;
use contrail_recording::{EventBytes, Legend, Needle, Recording, Side};
use contrail_views::{
    BETWEEN_ALTERNATIVES, Involved, LastInput, Marked, NO_MATCH, Rank, Reach, Sifting,
};
use indicatif::HumanCount;
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    advice,
    listing::{Entry, Style, noun},
    output,
    text::Text,
    words::{self, counted},
};

const TOO_FAR_BACK: &str = "too far back to look up";

/// The events of one side that take part in an answer.
pub(crate) struct Found {
    pub(crate) recording: Recording,
    /// Of the recording, where the events of several come together.
    pub(crate) name: Option<String>,
    pub(crate) side: Side,
    pub(crate) involved: Involved,
    pub(crate) sifting: Sifting,
    /// For one event.
    pub(crate) room: u64,
}

/// An event, and if it is an output, the last input before it on its channel.
#[derive(Serialize)]
struct Listed {
    #[serde(skip)]
    event: Event,
    #[serde(flatten)]
    entry: Entry,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_input: Option<Entry>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last_input_cut_short: bool,
}

/// Where the listing of one recording's events stands.
struct Cursor {
    found: Found,
    /// The place of the next event in the present batch.
    next: usize,
    /// Made when the batch's first event is listed.
    batch: Option<Batch>,
}

struct Batch {
    reader: EventBytes,
    inputs: EventBytes,
    legend: Legend,
    last_inputs: Vec<LastInput>,
}

/// Prints the object `head`, with a further key for each of the `sides`.
pub(crate) fn print_json(
    head: Value,
    sides: impl IntoIterator<Item = Found>,
    style: &Style,
) -> anyhow::Result<()> {
    let mut unknown_peers = 0;
    output::buffered(|out| {
        write!(out, "{}", left_open(&head))?;
        for found in sides {
            unknown_peers += found.involved.unknown_peers;
            write_side(out, found.side, &totals(&found.involved), vec![found], style)?;
        }
        Ok(writeln!(out, "}}")?)
    })?;
    check_peers_known(unknown_peers)
}

/// Fails if `--peer` has passed over any events whose peers are not known.
pub(crate) fn check_peers_known(unknown_peers: u64) -> anyhow::Result<()> {
    anyhow::ensure!(
        unknown_peers == 0,
        "the result is incomplete, since the peer of {} is unknown: the start of a connection has \
         expired, or a traffic file gave no addresses for it; ask without --peer to see them",
        counted(unknown_peers, "further event")
    );
    Ok(())
}

/// Adds the key of one side to an open JSON object. Its events may be in several recordings.
pub(crate) fn write_side(
    out: &mut output::Text,
    side: Side,
    totals: &Value,
    parts: Vec<Found>,
    style: &Style,
) -> anyhow::Result<()> {
    write!(out, ",\n\"{side}s\":{},\"listed\":[", left_open(totals))?;
    let mut separator = "\n";
    for_each(parts, style, Reach::VIEW, |listed| {
        out.write_all(std::mem::replace(&mut separator, ",\n").as_bytes())?;
        Ok(serde_json::to_writer(&mut *out, listed).map_err(std::io::Error::from)?)
    })?;
    Ok(write!(out, "\n]}}")?)
}

pub(crate) fn totals(involved: &Involved) -> Value {
    let Involved { events, bytes, channels, times, nearly_all, matching, groups, .. } = involved;
    let (first_time, last_time) = times.map(|(first, last)| (Big(first.0), Big(last.0))).unzip();
    let group = |EventGroup { name, events, first, recording_name }: &EventGroup| {
        let mut group = json!({ "name": name, "events": events.0, "first": first.0 });
        recording_name.iter().for_each(|name| group["recording_name"] = json!(name));
        group
    };
    json!({
        "events": events, "bytes": bytes, "channels": channels,
        "first_time": first_time, "last_time": last_time,
        "nearly_all": nearly_all, "matching": matching, "unknown_peers": involved.unknown_peers,
        "groups": Vec::from_iter(groups.iter().map(group)), "further_groups": involved.further_groups,
    })
}

/// Says how many events of one side fit the sifting, and lists them or their groups.
pub(crate) fn print_matching(
    side: Side,
    totals: &Involved,
    sifting: &Sifting,
    parts: Vec<Found>,
    style: &Style,
) -> anyhow::Result<()> {
    let Sifting { filter, within, .. } = sifting;
    let matching = HumanCount(totals.matching);
    match (&filter.needle, filter.peers.is_some() || within.is_some()) {
        (needle, false) if needle.is_everywhere() => {}
        (Needle::Text(text), false) => {
            output::line(format!("{matching} of them with {}.", Text(text.clone())))?;
        }
        _ => output::line(format!("{matching} of them fit."))?,
    }
    if totals.matching > 0 {
        output::line("")?;
        print_listed(side, totals, sifting, parts, style)?;
    }
    if totals.program_files > 0 {
        let pieces = counted(totals.program_files, "piece");
        output::line(format!(
            "... and {pieces} of the program's own .py and .pyc files; --all lists them"
        ))?;
    }
    check_peers_known(totals.unknown_peers)
}

fn print_listed(
    side: Side,
    totals: &Involved,
    sifting: &Sifting,
    parts: Vec<Found>,
    style: &Style,
) -> anyhow::Result<()> {
    match sifting.grouping.is_some() && sifting.within.is_none() {
        true => print_groups(side, totals, sifting.limit)?,
        false => print_each(parts, style, Reach::VIEW, |listed| listed.text(style))?,
    }
    let is_in_doubt = |group: &EventGroup| {
        group.name.contains(BETWEEN_ALTERNATIVES)
            || [contrail_views::EXPIRED_VALUES, contrail_views::UNKNOWN_VALUE]
                .contains(&&*group.name)
    };
    if sifting.field.is_none() {
        return Ok(());
    } else if !totals.groups.iter().any(is_in_doubt) {
        let values = totals.groups.iter().filter(|group| group.name != NO_MATCH).count();
        let is_whole = sifting.within.is_none()
            && totals.groups.iter().all(|it| it.name != contrail_views::OTHER_GROUPS);
        let count = format!("\nThe field has {}.", counted(values as u64, "different value"));
        return if is_whole { output::line(count) } else { Ok(()) };
    }
    output::line(match sifting.framing {
        None => {
            "\nSome of these events could have any of several values, or none. --framing http or lines, or --requests with --replies, tells them apart."
        }
        Some(_) => {
            "\nSome of these events could have any of several values, since their messages have several, do not follow the framing, have a match of over 1 MiB, or have partly expired."
        }
    })
}

fn print_each(
    parts: Vec<Found>,
    style: &Style,
    reach: Reach,
    mut text_of: impl FnMut(&Listed) -> String,
) -> anyhow::Result<()> {
    let mut rest: u64 = parts.iter().map(|found| found.involved.matching).sum();
    output::buffered(|out| {
        for_each(parts, style, reach, |listed| {
            rest -= 1;
            Ok(out.write_all(text_of(listed).as_bytes())?)
        })
    })?;
    match rest {
        0 => Ok(()),
        _ => output::line(format!(
            "... and {rest} more; --limit or --all lists them, and --contains, --sort or --group narrows them down"
        )),
    }
}

fn print_groups(side: Side, totals: &Involved, limit: usize) -> anyhow::Result<()> {
    for EventGroup { name, events, first, recording_name } in totals.groups.iter().take(limit) {
        let events = HumanCount(events.0).to_string();
        let place = recording_name.as_ref().map_or(String::new(), |name| format!(" of {name}"));
        output::line(format!("{events:>12}  {name:<24}  the first is {side} {}{place}", first.0))?;
    }
    match (totals.further_groups + totals.groups.len().saturating_sub(limit)) as u64 {
        0 => Ok(()),
        rest => output::line(format!(
            "... and {}; --limit or --all lists them",
            counted(rest, "more group")
        )),
    }
}

pub(crate) fn tell_with_last_input(
    recording: &Recording,
    side: Side,
    Marked { event, offsets }: Marked,
    style: &Style,
    room: u64,
) -> anyhow::Result<String> {
    let entry = style.read(side, &mut recording.event_bytes(side), event, offsets, room)?;
    let entry = entry.described(&mut Legend::new(recording))?;
    let last = last_inputs(recording, side, vec![event], Reach::VIEW)?[0];
    let inputs = &mut recording.event_bytes(Side::Inputs);
    Ok(Listed::new(event, entry, last, inputs, style, room)?.text(style))
}

/// Prints each event, and after an output, the last input before it on its channel.
pub(crate) fn print_with_last_inputs(
    recording: &Recording,
    side: Side,
    mut events: impl Iterator<Item = anyhow::Result<Marked>>,
    style: &Style,
    room: u64,
) -> anyhow::Result<()> {
    const BATCH_EVENTS: usize = 1 << 12;
    let [mut reader, mut inputs] = [side, Side::Inputs].map(|side| recording.event_bytes(side));
    let mut legend = Legend::new(recording);
    loop {
        let batch: Vec<Marked> = events.by_ref().take(BATCH_EVENTS).collect::<Result<_, _>>()?;
        if batch.is_empty() {
            return Ok(());
        }
        let lasts =
            last_inputs(recording, side, batch.iter().map(|it| it.event).collect(), Reach::VIEW)?;
        for (Marked { event, offsets }, last) in batch.into_iter().zip(lasts) {
            let entry =
                style.read(side, &mut reader, event, offsets, room)?.described(&mut legend)?;
            output::text(&Listed::new(event, entry, last, &mut inputs, style, room)?.text(style))?;
        }
    }
}

/// For the outputs that [`Found::print_asked`] has returned.
pub(crate) fn print_last_inputs(
    recording: &Recording,
    outputs: &[Event],
    style: &Style,
    room: u64,
) -> anyhow::Result<()> {
    let mut inputs = recording.event_bytes(Side::Inputs);
    let lasts = contrail_views::last_inputs(recording, outputs, Reach::VIEW)?;
    for (output, last) in outputs.iter().zip(lasts) {
        let told = match last {
            LastInput::Absent => continue,
            LastInput::CutShort => TOO_FAR_BACK.into(),
            LastInput::Found(input) => {
                style.read(Side::Inputs, &mut inputs, input, Vec::new(), room)?.in_brief()
            }
        };
        output::line(format!(
            "\nThe last input before output {} on its channel is {told}",
            output.number
        ))?;
    }
    Ok(())
}

impl Found {
    pub(crate) fn is_empty(&self) -> bool {
        self.involved.events == 0
    }

    /// The answer in words. `next` is the question to offer if it is empty.
    pub(crate) async fn print_text(
        mut self,
        query: &Query,
        next: &str,
        style: &Style,
    ) -> anyhow::Result<()> {
        let Involved { events, bytes, channels, times, nearly_all, .. } = self.involved;
        let (policy, noun) = (query.policy, noun(self.side));
        let verb = if self.side == Side::Inputs { "Influenced by" } else { "Touched" };
        let Some((first, last)) = times else {
            let advice = match contrail_views::obstacle_to(&self.recording, query).await? {
                Some(obstacle) => advice::about(obstacle),
                None => advice::after_nothing(policy, next),
            };
            return output::line(format!("{verb} no {noun} under policy {policy}.\n{advice}"));
        };
        let when = match [first, last].map(words::time) {
            [first, last] if first == last => format!("at {first}"),
            [first, last] => format!("from {first} to {last}"),
        };
        output::line(format!(
            "{verb} {} of {} under policy {policy},\non {}, {when}.\n{}",
            counted(bytes, "byte"),
            counted(events, noun),
            counted(channels as u64, "channel"),
            not_followed(policy),
        ))?;
        if nearly_all {
            output::line(advice::after_nearly_all(policy, noun))?;
        }
        let mut totals = Involved::default();
        totals.groups = std::mem::take(&mut self.involved.groups);
        totals.further_groups = self.involved.further_groups;
        totals.add_counts(&self.involved);
        print_matching(self.side, &totals, &self.sifting.clone(), vec![self], style)
    }

    /// Lists the events that were asked about. The search for an output's last input can take a second,
    /// and the answer must not wait. So this returns the outputs for which it is a long one.
    pub(crate) fn print_asked(self, style: &Style) -> anyhow::Result<Vec<Event>> {
        let mut postponed = Vec::new();
        print_each(vec![self], style, Reach::NEARBY, |listed| match listed.last_input_cut_short {
            true => {
                postponed.push(listed.event);
                style.text(&listed.entry)
            }
            false => listed.text(style),
        })?;
        Ok(postponed)
    }
}

/// Merges the recordings' lists, up to their sifting's limit.
fn for_each(
    parts: Vec<Found>,
    style: &Style,
    reach: Reach,
    mut take: impl FnMut(&Listed) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let limit = parts.first().map_or(0, |found| found.sifting.limit);
    let mut cursors =
        Vec::from_iter(parts.into_iter().map(|found| Cursor { found, next: 0, batch: None }));
    let head = |cursor: &Cursor, place: usize| Some(Reverse((cursor.rank()?, place)));
    let mut heads =
        BinaryHeap::from_iter(cursors.iter().zip(0..).filter_map(|(it, at)| head(it, at)));
    for _ in 0..limit {
        let Some(Reverse((_, place))) = heads.pop() else { break };
        cursors[place].advance(style, reach, &mut take)?;
        heads.extend(head(&cursors[place], place));
    }
    Ok(())
}

impl Cursor {
    /// That of the next event.
    fn rank(&self) -> Option<Rank> {
        Some(self.found.sifting.rank(self.found.involved.listed.get(self.next)?))
    }

    fn advance(
        &mut self,
        style: &Style,
        reach: Reach,
        take: &mut impl FnMut(&Listed) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Found { ref recording, ref name, side, ref mut involved, ref sifting, room } =
            self.found;
        let Batch { reader, inputs, legend, last_inputs } = match &mut self.batch {
            Some(batch) => batch,
            absent => {
                let events = involved.listed.iter().map(|one| one.event).collect();
                let last_inputs = last_inputs(recording, side, events, reach)?;
                let [reader, inputs] = [side, Side::Inputs].map(|it| recording.event_bytes(it));
                absent.insert(Batch { reader, inputs, legend: Legend::new(recording), last_inputs })
            }
        };
        let Marked { event, offsets } = &mut involved.listed[self.next];
        // There may be millions of offsets, so they are only lent.
        let entry = style.read(side, reader, *event, std::mem::take(offsets), room)?;
        let entry = entry.described(legend)?.of(name.as_deref());
        let mut listed = Listed::new(*event, entry, last_inputs[self.next], inputs, style, room)?;
        listed.last_input = listed.last_input.map(|it| it.of(name.as_deref()));
        take(&listed)?;
        *offsets = listed.entry.marked;
        self.next += 1;
        if self.next == involved.listed.len() {
            (self.next, self.batch) = (0, None);
            involved.list_more(recording, side, sifting)?;
        }
        Ok(())
    }
}

impl Listed {
    /// `room` is for both events together.
    fn new(
        event: Event,
        entry: Entry,
        last: LastInput,
        inputs: &mut EventBytes,
        style: &Style,
        room: u64,
    ) -> anyhow::Result<Listed> {
        let room = room.saturating_sub(2 * entry.bytes.len() as u64);
        let read = |input| style.read(Side::Inputs, inputs, input, Vec::new(), room);
        let last_input = last.found().map(read).transpose()?;
        Ok(Listed { event, entry, last_input, last_input_cut_short: last == LastInput::CutShort })
    }

    fn text(&self, style: &Style) -> String {
        let last = match &self.last_input {
            Some(last) => last.in_brief(),
            None if self.last_input_cut_short => TOO_FAR_BACK.into(),
            None => return style.text(&self.entry),
        };
        format!(
            "{}    the last input before it on its channel is {last}\n",
            style.text(&self.entry)
        )
    }
}

fn last_inputs(
    recording: &Recording,
    side: Side,
    events: Vec<Event>,
    reach: Reach,
) -> anyhow::Result<Vec<LastInput>> {
    Ok(match side {
        Side::Inputs => vec![LastInput::Absent; events.len()],
        Side::Outputs => contrail_views::last_inputs(recording, &events, reach)?,
    })
}

/// The text of an object that is not empty, without its closing brace.
pub(crate) fn left_open(object: &Value) -> String {
    object.to_string().strip_suffix('}').expect("it is an object").into()
}
