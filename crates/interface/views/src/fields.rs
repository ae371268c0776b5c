//! The value that a regular expression takes from an event, or else from its channel.
//!
//! A reply seldom names its customer, but the request before it does. So an event with no match of
//! its own gets the value of the latest input or output before it on its channel that has one. If
//! several requests came with no reply between them, nothing tells which one a reply is for, and it gets
//! all their values, as in `ann or bob`.

use std::collections::HashMap;
use std::iter::Peekable;

use contrail_machine::{Channel, Event, InstructionCount, Position};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{
    Error, EventBytes, Events, Expression, Hit, Legend, Needle, Recording, Side, TextPart,
};

use crate::Hits;

const SIDES: [Side; 2] = [Side::Inputs, Side::Outputs];
/// A longer value is cut, and then ends with `...`.
const VALUE_BYTES_MAX: usize = 200;
pub(crate) const BETWEEN_ALTERNATIVES: &str = " or ";
/// Any further ones are shown as `...`.
const ALTERNATIVES_MAX: usize = 4;
/// For the values of all channels that have events still to come.
const HELD_BYTES_MAX: usize = 16 << 20;

/// Gives the values of some events of one side, which must be asked about in order.
pub(crate) struct Fields {
    expression: Expression,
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
}

#[derive(Default)]
struct Latest {
    /// They differ. There are several only if they are from the other side.
    values: Vec<String>,
    /// Whether the channel has had no event on the side that is asked about since they came.
    are_unanswered: bool,
    /// Of the channel's last event that may be asked about.
    last_instruction: InstructionCount,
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
            let nothing_yet = Latest { last_instruction: event.instruction, ..Latest::default() };
            if latest.insert(event.channel, nothing_yet).is_none() && time.first > 0 {
                let connection = legend.connection(side, &event)?;
                time.first = time.first.min(connection.map_or(0, |it| it.opening.time.0));
            }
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
        Ok(Fields {
            expression: expression.clone(),
            matches,
            side,
            replies: recording.events(side, &selector).peekable(),
            channels: latest,
            endings,
            held_bytes: 0,
        })
    }

    pub(crate) fn value_of(&mut self, event: &Event) -> Result<Option<String>, Error> {
        while let Some(place) = self.side_of_next_match(event) {
            let (matches, bytes) = &mut self.matches[place];
            let Hit { event: matching, split } = matches.next().expect("it was just seen")?;
            while let Some((_, channel)) =
                self.endings.pop_if(|(last, _)| *last < matching.instruction)
            {
                self.held_bytes -= self.channels.remove(&channel).map_or(0, |it| it.bytes());
            }
            let is_earlier = |it: &Result<Event, _>| !matches!(it, Ok(it) if it.instruction >= matching.instruction);
            while let Some(reply) = self.replies.next_if(is_earlier) {
                self.channels.entry(reply?.channel).and_modify(|it| it.are_unanswered = false);
            }
            let Some(latest) = self.channels.get_mut(&matching.channel) else { continue };
            let (mut joined, mut rest) = (Vec::new(), 0);
            for TextPart { event, offsets: Range { first, last } } in split {
                joined.extend(
                    bytes.read(Position(event.position.0 + first), (last - first + 1) as u32)?,
                );
                rest = last as usize;
            }
            let mut own = bytes.of(&matching)?;
            if !joined.is_empty() {
                own = memchr::memchr(b'\n', &own[rest..]).map_or(&[], |end| &own[rest + end + 1..]);
            }
            let texts = [&joined[..], own].into_iter().filter(|text| !text.is_empty());
            self.held_bytes -= latest.bytes();
            latest.take(
                texts.flat_map(|text| values_of_requests(&self.expression, text)),
                SIDES[place] != self.side,
            );
            self.held_bytes += latest.bytes();
            if self.held_bytes > HELD_BYTES_MAX {
                let what = "field, on all channels together,";
                return Err(Error::TooLarge { what, limit: HELD_BYTES_MAX as u64 });
            }
        }
        Ok(self.channels.get(&event.channel).and_then(Latest::name))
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
        if !(is_request && self.are_unanswered) {
            self.values.clear();
        }
        self.are_unanswered = is_request;
        let most = if is_request { ALTERNATIVES_MAX + 1 } else { 1 };
        for value in values.map(printable) {
            if self.values.len() == most {
                break;
            } else if !self.values.contains(&value) {
                self.values.push(value);
            }
        }
    }

    fn name(&self) -> Option<String> {
        let mut names =
            Vec::from_iter(self.values.iter().take(ALTERNATIVES_MAX).map(String::as_str));
        names.sort_unstable();
        names.extend((self.values.len() > ALTERNATIVES_MAX).then_some("..."));
        (!names.is_empty()).then(|| names.join(BETWEEN_ALTERNATIVES))
    }

    fn bytes(&self) -> usize {
        self.values.iter().map(String::len).sum()
    }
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
        let found = customers(&["to=ann;", "to=bob;", "ok", "to=eve;", "ok", "ok"]);
        open_bug("K12", "it is another's", || assert!(found[1].contains("bob"), "it is another's"));
    }
}
