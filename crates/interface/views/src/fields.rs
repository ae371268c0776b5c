//! The value that a regular expression takes from an event, or else from its channel.
//!
//! A reply seldom names its customer, but the request before it does. So an event with no match of
//! its own gets the value of the latest input or output before it on its channel that has one.

use std::collections::HashMap;
use std::iter::Peekable;

use contrail_machine::{Channel, Event, InstructionCount};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, EventBytes, Legend, Needle, Recording, Side};
use regex::bytes::Regex;

use crate::Hits;

/// A longer value is cut, and then ends with `...`.
const VALUE_BYTES_MAX: usize = 200;
/// For the values of all channels that have events still to come.
const HELD_BYTES_MAX: usize = 16 << 20;

/// Gives the values of some events of one side, which must be asked about in order.
pub(crate) struct Fields {
    expression: Regex,
    /// The matches among the inputs and among the outputs that are still to come.
    matches: [(Peekable<Hits>, EventBytes); 2],
    /// Those of the events.
    channels: HashMap<Channel, Latest>,
    /// The channels whose last events are still to come, the one that ends first at the end.
    endings: Vec<(InstructionCount, Channel)>,
    held_bytes: usize,
}

struct Latest {
    value: Option<String>,
    /// Of the channel's last event that may be asked about.
    last_instruction: InstructionCount,
}

impl Fields {
    /// `events` are all that may be asked about.
    pub(crate) fn new(
        recording: &Recording,
        side: Side,
        events: impl Iterator<Item = Result<Event, Error>>,
        expression: &Regex,
    ) -> Result<Fields, Error> {
        let (mut legend, mut latest) = (Legend::new(recording), HashMap::new());
        let mut time = Range { first: u64::MAX, last: 0 };
        for event in events {
            let event = event?;
            time.last = time.last.max(event.time.0);
            let nothing_yet = Latest { value: None, last_instruction: event.instruction };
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
        let matches = [Side::Inputs, Side::Outputs].map(|side| {
            (recording.find(side, &selector, &needle).peekable(), recording.event_bytes(side))
        });
        let mut endings =
            Vec::from_iter(latest.iter().map(|(&it, own)| (own.last_instruction, it)));
        endings.sort_unstable_by(|one, other| other.cmp(one));
        Ok(Fields {
            expression: expression.clone(),
            matches,
            channels: latest,
            endings,
            held_bytes: 0,
        })
    }

    pub(crate) fn value_of(&mut self, event: &Event) -> Result<Option<String>, Error> {
        while let Some(place) = self.side_of_next_match(event) {
            let (matches, bytes) = &mut self.matches[place];
            let matching = matches.next().expect("it was just seen")?.event;
            while let Some((_, channel)) =
                self.endings.pop_if(|(last, _)| *last < matching.instruction)
            {
                let value = self.channels.remove(&channel).and_then(|ended| ended.value);
                self.held_bytes -= value.map_or(0, |value| value.len());
            }
            let Some(latest) = self.channels.get_mut(&matching.channel) else { continue };
            let value = value_in(&self.expression, bytes.of(&matching)?);
            self.held_bytes += value.as_ref().map_or(0, String::len);
            self.held_bytes -=
                std::mem::replace(&mut latest.value, value).map_or(0, |old| old.len());
            if self.held_bytes > HELD_BYTES_MAX {
                let what = "field, on all channels together,";
                return Err(Error::TooLarge { what, limit: HELD_BYTES_MAX as u64 });
            }
        }
        Ok(self.channels.get(&event.channel).and_then(|latest| latest.value.clone()))
    }

    /// `None` if no match is left up to the event. An error comes before any match.
    fn side_of_next_match(&mut self, event: &Event) -> Option<usize> {
        let heads = self.matches.iter_mut().enumerate().filter_map(|(place, (matches, _))| {
            Some((matches.peek()?.as_ref().ok().map(|hit| hit.event.instruction), place))
        });
        heads.min().filter(|&(moment, _)| moment <= Some(event.instruction)).map(|(_, place)| place)
    }
}

/// The first group that took part in the first match, or else the whole match.
fn value_in(expression: &Regex, bytes: &[u8]) -> Option<String> {
    let groups = expression.captures(bytes)?;
    let value = groups.iter().skip(1).flatten().next().or(groups.get(0))?.as_bytes();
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
    Some(if text.is_empty() { "(empty)".into() } else { text + ending })
}
