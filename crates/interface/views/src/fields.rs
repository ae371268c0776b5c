//! The value that a regular expression takes from an event, or else from its channel.
//!
//! A reply seldom names its customer, but the request before it does. So an event with no match of
//! its own gets the value of the latest input or output before it on its channel that has one. If
//! several requests wait at once, nothing tells which one a reply is for, and it gets all their values,
//! as in `ann or bob`.

mod overtaking;

use std::collections::{HashMap, hash_map::Entry};
use std::iter::Peekable;

use contrail_machine::{Channel, Event, InstructionCount, Position};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{
    Error, EventBytes, Events, Expression, Hit, Legend, Needle, Recording, Side, TextPart,
};

use self::overtaking::Overtaking;
use crate::Hits;

const SIDES: [Side; 2] = [Side::Inputs, Side::Outputs];
/// A longer value is cut, and then ends with `...`.
const VALUE_BYTES_MAX: usize = 200;
pub(crate) const BETWEEN_ALTERNATIVES: &str = " or ";
const ALTERNATIVES_MAX: usize = 4;
/// Stands for any further ones.
pub(crate) const FURTHER_ALTERNATIVES: &str = "...";
/// A value is completed from so many later events, and so many bytes of each.
const CONTINUATION_MAX: usize = 256;
/// For the values of all channels that have events still to come.
const HELD_BYTES_MAX: usize = 16 << 20;

/// Gives the values of some events of one side, which must be asked about in order.
pub(crate) struct Fields {
    recording: Recording,
    expression: Expression,
    may_span_events: bool,
    /// The matches among the inputs and among the outputs that are still to come.
    matches: [(Peekable<Hits>, EventBytes); 2],
    side: Side,
    /// All events of that side on the same channels that are still to come, whether or not they are asked about.
    replies: Peekable<Events>,
    /// Those of the events.
    channels: HashMap<Channel, Latest>,
    /// The channels whose last events are still to come, the one that ends first at the end.
    endings: Vec<(InstructionCount, Channel)>,
    held_bytes: usize,
    /// The same channels, up to the end of the run.
    whole_channels: Selector,
    /// It takes another search, so it is found only once it is needed.
    overtaking: Option<Overtaking>,
}

#[derive(Default)]
struct Latest {
    /// They differ, and the newest is first. There are several only if they are from the other side.
    values: Vec<String>,
    /// Whether the channel has had no event on the side that is asked about since they came.
    are_unanswered: bool,
    /// If each request gets one event.
    replies_owed: usize,
    /// Only there are the events cut from one stream.
    is_connection: bool,
    /// Of the channel's last event that may be asked about.
    last_instruction: InstructionCount,
}

/// Some bytes that may have values.
struct Text {
    bytes: Vec<u8>,
    ends_event: bool,
}

impl Fields {
    /// `events` are all that may be asked about.
    pub(crate) fn new(
        recording: &Recording,
        side: Side,
        events: impl Iterator<Item = Result<Event, Error>>,
        expression: &Expression,
    ) -> Result<Fields, Error> {
        let (mut legend, mut latest) = (Legend::new(recording), HashMap::new());
        let mut time = Range { first: u64::MAX, last: 0 };
        for event in events {
            let event = event?;
            time.last = time.last.max(event.time.0);
            let own = match latest.entry(event.channel) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(slot) => {
                    let connection = legend.connection(side, &event)?;
                    time.first = time.first.min(connection.map_or(0, |it| it.opening.time.0));
                    slot.insert(Latest { is_connection: connection.is_some(), ..Latest::default() })
                }
            };
            own.last_instruction = event.instruction;
        }
        let numbers = || latest.keys().map(|channel| u64::from(channel.0));
        let channels = numbers().min().zip(numbers().max());
        let term =
            |(first, last)| Term { time, channels: Range { first, last }, ..Term::EVERYTHING };
        let selector = Selector { terms: Vec::from_iter(channels.map(term)) };
        let needle = Needle::Expression(expression.clone());
        let matches = SIDES.map(|side| {
            (recording.find(side, &selector, &needle).peekable(), recording.event_bytes(side))
        });
        let mut endings =
            Vec::from_iter(latest.iter().map(|(&it, own)| (own.last_instruction, it)));
        endings.sort_unstable_by(|one, other| other.cmp(one));
        let to_the_end = |term: &Term| Term { time: Range { last: u64::MAX, ..time }, ..*term };
        Ok(Fields {
            recording: recording.clone(),
            expression: expression.clone(),
            may_span_events: needle.reach() > 0,
            matches,
            side,
            replies: recording.events(side, &selector).peekable(),
            channels: latest,
            endings,
            held_bytes: 0,
            whole_channels: Selector { terms: selector.terms.iter().map(to_the_end).collect() },
            overtaking: None,
        })
    }

    pub(crate) fn value_of(&mut self, event: &Event) -> Result<Option<String>, Error> {
        while let Some(place) = self.side_of_next_match(event) {
            let hit = self.matches[place].0.next().expect("it was just seen")?;
            let (matching, is_request) = (hit.event, SIDES[place] != self.side);
            while let Some((_, channel)) =
                self.endings.pop_if(|(last, _)| *last < matching.instruction)
            {
                self.held_bytes -= self.channels.remove(&channel).map_or(0, |it| it.bytes());
            }
            while let Some(reply) = self.replies.next_if(|it| is_before(it, matching.instruction)) {
                self.channels.entry(reply?.channel).and_modify(Latest::note_reply);
            }
            let Some(&Latest { are_unanswered, replies_owed, is_connection, .. }) =
                self.channels.get(&matching.channel)
            else {
                continue;
            };
            let mut texts = texts_of(&hit, &mut self.matches[place].1)?;
            if let Some(last) =
                texts.last_mut().filter(|it| is_connection && self.may_span_events && it.ends_event)
            {
                self.complete(SIDES[place], &matching, &mut last.bytes)?;
            }
            let joins = is_request
                && (are_unanswered || (replies_owed > 0 && self.overtakes(&matching)?));
            let latest = self.channels.get_mut(&matching.channel).expect("it was just seen");
            self.held_bytes -= latest.bytes();
            if !joins {
                (latest.values, latest.replies_owed) = Default::default();
            }
            let values =
                texts.iter().flat_map(|text| values_of_requests(&self.expression, &text.bytes));
            latest.take(values, is_request);
            self.held_bytes += latest.bytes();
            if self.held_bytes > HELD_BYTES_MAX {
                let what = "field, on all channels together,";
                return Err(Error::TooLarge { what, limit: HELD_BYTES_MAX as u64 });
            }
        }
        Ok(self.channels.get(&event.channel).and_then(Latest::name))
    }

    /// While a value reaches the end of `text`, with which the event ends, adds what the next events have of it.
    /// An event of the other side ends it, and so does one that may be a message of its own.
    fn complete(&mut self, side: Side, event: &Event, text: &mut Vec<u8>) -> Result<(), Error> {
        let last_value = self.expression.values_in(text).last();
        let Some(value) = last_value.filter(|it| it.end == text.len() && !text.ends_with(b"\n"))
        else {
            return Ok(());
        };
        let (channels, time) =
            (Range::only(event.channel.0.into()), Range { first: event.time.0, last: u64::MAX });
        let selector = Selector { terms: vec![Term { channels, time, ..Term::EVERYTHING }] };
        let after = InstructionCount(event.instruction.0 + 1);
        let later =
            |side| self.recording.events(side, &selector).skip_while(|it| is_before(it, after));
        let turn =
            later(opposite(side)).next().transpose()?.map_or(u64::MAX, |it| it.instruction.0);
        let reader = &mut self.matches[usize::from(side == Side::Outputs)].1;
        for next in later(side)
            .take_while(|it| is_before(it, InstructionCount(turn)))
            .take(CONTINUATION_MAX)
        {
            let (Event { position, len, .. }, joint) = (next?, text.len());
            text.extend(reader.read(position, len.min(CONTINUATION_MAX as u32))?);
            let longer = self.expression.values_in(text).find(|it| it.start == value.start);
            let end = longer.map_or(joint, |it| it.end.max(joint));
            let values_from = |start: usize| self.expression.values_in(&text[start..]).count();
            let end = if values_from(end) < values_from(joint) { joint } else { end };
            text.truncate(end);
            if end < joint + len as usize {
                break;
            }
        }
        Ok(())
    }

    fn overtakes(&mut self, request: &Event) -> Result<bool, Error> {
        if self.overtaking.is_none() {
            let (Fields { recording, expression, whole_channels, .. }, side) =
                (&*self, opposite(self.side));
            let (needle, mut reader) =
                (Needle::Expression(expression.clone()), recording.event_bytes(side));
            let mut count = |hit: Hit| {
                let texts = texts_of(&hit, &mut reader)?;
                Ok((
                    hit.event,
                    texts.iter().flat_map(|it| values_of_requests(expression, &it.bytes)).count(),
                ))
            };
            let requests = recording.find(side, whole_channels, &needle).map(|hit| count(hit?));
            self.overtaking =
                Some(Overtaking::find(requests, recording.events(self.side, whole_channels))?);
        }
        Ok(self.overtaking.as_ref().is_some_and(|it| it.has(request)))
    }

    /// `None` if no match is left up to the event. An error comes before any match.
    fn side_of_next_match(&mut self, event: &Event) -> Option<usize> {
        let heads = self.matches.iter_mut().enumerate().filter_map(|(place, (matches, _))| {
            Some((matches.peek()?.as_ref().ok().map(|hit| hit.event.instruction), place))
        });
        heads.min().filter(|&(moment, _)| moment <= Some(event.instruction)).map(|(_, place)| place)
    }
}

impl Latest {
    /// Takes the values in an event, which is a request if it is on the other side.
    fn take<'a>(&mut self, values: impl Iterator<Item = &'a [u8]>, is_request: bool) {
        self.are_unanswered = is_request;
        for value in values.map(printable).take(if is_request { usize::MAX } else { 1 }) {
            self.replies_owed += usize::from(is_request);
            self.values.retain(|earlier| *earlier != value);
            self.values.truncate(ALTERNATIVES_MAX);
            self.values.insert(0, value);
        }
    }

    fn note_reply(&mut self) {
        (self.are_unanswered, self.replies_owed) = (false, self.replies_owed.saturating_sub(1));
    }

    fn name(&self) -> Option<String> {
        let mut names =
            Vec::from_iter(self.values.iter().take(ALTERNATIVES_MAX).map(String::as_str));
        names.sort_unstable();
        names.extend((self.values.len() > ALTERNATIVES_MAX).then_some(FURTHER_ALTERNATIVES));
        (!names.is_empty()).then(|| names.join(BETWEEN_ALTERNATIVES))
    }

    fn bytes(&self) -> usize {
        self.values.iter().map(String::len).sum()
    }
}

/// A match that events split, if there is one, and the event's own lines after that.
fn texts_of(Hit { event, split }: &Hit, reader: &mut EventBytes) -> Result<Vec<Text>, Error> {
    let (mut joined, mut rest) = (Vec::new(), 0);
    for &TextPart { event, offsets: Range { first, last } } in split {
        joined.extend(reader.read(Position(event.position.0 + first), (last - first + 1) as u32)?);
        rest = last as usize;
    }
    let mut own = reader.of(event)?;
    let joined = Text { bytes: joined, ends_event: rest + 1 == own.len() };
    if !joined.bytes.is_empty() {
        own = memchr::memchr(b'\n', &own[rest..]).map_or(&[], |end| &own[rest + end + 1..]);
    }
    let texts = [joined, Text { bytes: own.into(), ends_event: true }];
    Ok(texts.into_iter().filter(|text| !text.bytes.is_empty()).collect())
}

/// An error comes before any event.
fn is_before(event: &Result<Event, Error>, moment: InstructionCount) -> bool {
    !matches!(event, Ok(event) if event.instruction >= moment)
}

fn opposite(side: Side) -> Side {
    if side == Side::Inputs { Side::Outputs } else { Side::Inputs }
}

/// The first value, and any whose line begins as that one's does, but for its numbers. Such a line is taken
/// to be of another request. Any other match is just a further part of one.
fn values_of_requests<'a>(
    expression: &'a Expression,
    text: &'a [u8],
) -> impl Iterator<Item = &'a [u8]> {
    let (mut first_label, mut passed) = (None, 0);
    expression.values_in(text).filter_map(move |value| {
        let skipped = &text[std::mem::replace(&mut passed, value.start)..value.start];
        let line_start = memchr::memrchr(b'\n', skipped).map(|end| end + 1);
        let label = Vec::from_iter(
            skipped[line_start.unwrap_or(0)..].iter().copied().filter(|it| !it.is_ascii_digit()),
        );
        let counts = first_label
            .as_ref()
            .is_none_or(|first| line_start.is_some() && !label.is_empty() && *first == label);
        first_label.get_or_insert(label);
        counts.then(|| &text[value])
    })
}

fn printable(value: &[u8]) -> String {
    let shown = &value[..value.len().min(VALUE_BYTES_MAX)];
    let mut text = String::new();
    // A guest's bytes must not be able to steer a terminal, or to reorder the text around them.
    for chunk in shown.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' | '\'' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    let ending = if shown.len() < value.len() { "..." } else { "" };
    if text.is_empty() { "(empty)".into() } else { text + ending }
}

#[cfg(test)]
mod tests {
    use std::{ops::ControlFlow, sync::Arc};

    use contrail_recording::{Options, TrafficReader, record, regular_expression};
    use contrail_testkit::{Route, System, open_bug};
    use object_store::memory::InMemory;

    use super::*;

    /// The customer of each reply on a connection. `ok` is a reply, and any other text comes in.
    fn customers(texts: &[&str]) -> Vec<String> {
        let mut system = System::with_services(1);
        let [proxy, backend] = ["192.0.2.1:1", "192.0.2.2:1"].map(|peer| system.accept(0, peer));
        for &text in texts {
            let [from, to] = if text == "ok" { [backend, proxy] } else { [proxy, backend] };
            system.receive(from, text.as_bytes(), Route::to(to));
        }
        let (guest, store) = (system.guests().remove(0), Arc::new(InMemory::new()));
        let (traffic, go_on) = (&mut TrafficReader::new(&guest.traffic[..]).unwrap(), &mut |_| {
            ControlFlow::Continue(())
        });
        let recording = record(store, &guest.elf, traffic, &Options::default(), go_on).unwrap();
        let term = Term { channels: Range::only(proxy.channel.into()), ..Term::EVERYTHING };
        let replies = || recording.events(Side::Outputs, &Selector { terms: vec![term] });
        let expression = regular_expression(r"to=(\w+)", false).unwrap();
        let mut fields = Fields::new(&recording, Side::Outputs, replies(), &expression).unwrap();
        replies().map(|reply| fields.value_of(&reply.unwrap()).unwrap().unwrap()).collect()
    }

    #[test]
    fn a_field_is_read_though_two_events_split_it() {
        assert_eq!(customers(&["to=ann;", "ok", "to", "=bob;", "ok"]), ["ann", "bob"]);
    }

    #[test]
    fn a_reply_to_one_of_several_requests_names_all_their_customers() {
        assert_eq!(customers(&["1 to=bob\n2 to=ann\n", "ok", "ok"]), ["ann or bob"; 2]);
        assert_eq!(customers(&["to", "=bob\nto=ann\n", "ok"]), ["ann or bob"]);
        assert_eq!(customers(&["to=ann to=box\ncopy_to=bob\n", "ok"]), ["ann"]);
        let texts = ["to=ann;", "to=bob;", "ok", "ok", "to=eve;", "ok"];
        assert_eq!(customers(&texts), ["ann or bob", "ann or bob", "eve"]);
    }

    #[test]
    fn a_reply_that_a_later_request_overtakes_names_its_own_customer() {
        let found =
            customers(&["to=ann;", "to=bob;", "ok", "to=eve;", "ok", "ok", "to=joe;", "ok"]);
        assert_eq!(found, ["ann or bob", "ann or bob or eve", "ann or bob or eve", "joe"]);
        let found = customers(&["1 to=ann\n2 to=bob\n", "ok", "to=eve;", "ok", "ok"]);
        assert_eq!(found[1], "ann or bob or eve");
    }

    #[test]
    fn a_request_that_gets_no_reply_is_not_named_with_later_ones() {
        let found = customers(&["to=ann;", "to=bob;", "ok", "to=eve;", "ok", "to=joe;", "ok"]);
        assert_eq!(found, ["ann or bob", "eve", "joe"]);
    }

    #[test]
    fn a_value_is_whole_though_events_split_its_middle() {
        assert_eq!(customers(&["to=an", "n;", "ok", "t", "o=b", "o", "b", "ok"]), ["ann", "bob"]);
        assert_eq!(customers(&["to=an", "n;to=bob", "ok"]), ["ann or bob"]);
        assert_eq!(customers(&["to=ann", "to=bob", "ok"]), ["ann or bob"]);
        assert_eq!(customers(&["to=ann", "ok", "again", "ok"]), ["ann"; 2]);
    }

    #[test]
    fn the_rest_of_a_reply_that_a_request_interrupts_names_its_own_customer() {
        let found = customers(&["to=ann;", "ok", "to=bob;", "ok", "ok"]);
        open_bug("K12", "it is another's", || assert!(found[1].contains("ann"), "it is another's"));
    }

    #[test]
    fn a_request_still_waits_after_one_without_the_field_is_answered() {
        let found = customers(&["to=ann\n", "ping\n", "ok", "to=bob\n", "ok", "ok"]);
        open_bug("AN1", "it is another's", || assert!(found[1].contains("ann"), "it is another's"));
    }
}
