//! Grouping events by a *field*: the value that a regular expression takes from a message, such as a customer's name.
//!
//! A reply seldom names its customer, and only the protocol says which request it answers. So by default an
//! event gets every value that it could have, as in `ann or bob` ([`unframed`]). If the user gives the protocol's
//! [`Framing`], each byte gets the value of its own request ([`framed`]).

mod asked;
mod framed;
mod http;
mod lines;
mod stream;
#[cfg(test)]
mod tests;
mod unframed;
mod values;

use std::collections::{HashMap, hash_map::Entry};
use std::time::Instant;

use contrail_machine::{Channel, Event, InstructionCount};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{ARGUMENTS_CHANNEL, Error, Expression, Legend, Recording, Side};

use self::asked::Asked;
pub use self::framed::Framing;
use self::stream::Division;
use self::unframed::Carried;
use self::values::Values;
pub use self::values::{BETWEEN_ALTERNATIVES, EXPIRED_VALUES};
use crate::peers::is_on_a_connection;
use crate::sieve::Tally;
use crate::{EVENTS_PER_CLOCK_READING, Marked, Sifting, VIEW_BYTES_MAX};

/// The values of some events of one side.
pub(crate) struct Fields {
    values: Values,
    asked: Asked,
    carried: Carried,
}

/// What both ways of finding the values start from.
struct Question<'a> {
    recording: &'a Recording,
    side: Side,
    expression: &'a Expression,
    channels: HashMap<Channel, ChannelKind>,
    /// All events of those channels, and perhaps of others.
    selector: Selector,
    deadline: Option<Instant>,
}

#[derive(Clone, Copy)]
struct ChannelKind {
    division: Division,
    /// Unknown for a connection whose opening is not in the recording.
    requests: Option<Side>,
    /// Whether the channel may have had events in a part of the run that has expired.
    lacks_start: bool,
    /// When the channel had its last event whose values are wanted.
    last_asked: InstructionCount,
}

impl Fields {
    /// `events` are in order, and `marks` gives the bytes that count in any of them.
    /// Returns `None` if the sifting's deadline passes.
    pub(crate) fn find(
        recording: &Recording,
        side: Side,
        events: impl Iterator<Item = Result<Event, Error>>,
        marks: impl Fn(Event) -> Marked,
        expression: &Expression,
        sifting: &Sifting,
    ) -> Result<Option<Fields>, Error> {
        let mut values = Values::new(sifting.event_bytes_max.unwrap_or(0).max(VIEW_BYTES_MAX));
        let (mut legend, mut channels, mut asked) =
            (Legend::new(recording), HashMap::new(), Asked::new(sifting.within.clone()));
        let mut time = Range { first: u64::MAX, last: u64::MAX };
        for event in events {
            let event @ Event { number, instruction, channel, .. } = event?;
            match channels.entry(channel) {
                Entry::Vacant(slot) => {
                    let (kind, start) = ChannelKind::of(recording, &mut legend, side, &event)?;
                    time.first = time.first.min(start);
                    slot.insert(kind);
                }
                Entry::Occupied(known) => known.into_mut().last_asked = instruction,
            }
            asked.add(number, &mut values)?;
        }
        let numbers = || channels.keys().map(|channel| u64::from(channel.0));
        let term =
            |(first, last)| Term { time, channels: Range { first, last }, ..Term::EVERYTHING };
        let selector =
            Selector { terms: Vec::from_iter(numbers().min().zip(numbers().max()).map(term)) };
        let deadline = sifting.deadline;
        let question = Question { recording, side, expression, channels, selector, deadline };

        if let Some(framing) = &sifting.framing {
            framed::assign(&question, framing, &mut asked, marks, &mut values)?;
        }
        let carried = unframed::assign(&question, &mut asked, &mut values)?;
        Ok((!question.is_late()).then_some(Fields { values, asked, carried }))
    }

    /// Counts the event in each of its groups that is within the sifting's, and says whether there is any.
    pub(crate) fn count(&mut self, event: &Event) -> bool {
        if self.asked.is_undecided(event.number) {
            self.asked.decide(event.number, self.carried.values_of(event), &mut self.values);
        }
        self.asked.is_within(event.number)
    }

    /// The groups of the events that were counted, by name.
    pub(crate) fn into_groups(self) -> HashMap<String, Tally> {
        self.values.groups(self.asked.tallies, self.asked.within.as_deref())
    }
}

impl Question<'_> {
    fn is_late(&self) -> bool {
        self.deadline.is_some_and(|deadline| Instant::now() > deadline)
    }

    /// The selected inputs and outputs in the order of the run, until the deadline. An error comes first.
    fn events(&self) -> impl Iterator<Item = Result<(Side, Event), Error>> {
        let events = |side| (side, self.recording.events(side, &self.selector).peekable());
        let mut sides = [Side::Inputs, Side::Outputs].map(events);
        let in_time =
            |count: &u64| !count.is_multiple_of(EVENTS_PER_CLOCK_READING) || !self.is_late();
        (0..).take_while(in_time).map_while(move |_| {
            let heads = sides.iter_mut().enumerate().filter_map(|(place, (_, events))| {
                Some((events.peek()?.as_ref().ok().map(|it| it.instruction), place))
            });
            let (_, place) = heads.min()?;
            let (side, events) = &mut sides[place];
            Some(events.next()?.map(|event| (*side, event)))
        })
    }
}

impl ChannelKind {
    /// Also a time before which the event's channel had no events.
    fn of(
        recording: &Recording,
        legend: &mut Legend,
        side: Side,
        event: &Event,
    ) -> Result<(ChannelKind, u64), Error> {
        let last_asked = event.instruction;
        if let Some(connection) = legend.connection(side, event)? {
            let requests = Some(if connection.dialled { Side::Outputs } else { Side::Inputs });
            let kind = ChannelKind {
                division: Division::Stream,
                requests,
                lacks_start: false,
                last_asked,
            };
            return Ok((kind, connection.opening.time.0));
        }
        let (division, requests) = if is_on_a_connection(legend, event)? {
            (Division::Stream, None)
        } else if event.channel < ARGUMENTS_CHANNEL && legend.speaks_protocol()? {
            (Division::Lines, Some(Side::Inputs))
        } else {
            (Division::Messages, Some(Side::Inputs))
        };
        let lacks_start = recording.start().inputs + recording.start().outputs > 0;
        Ok((ChannelKind { division, requests, lacks_start, last_asked }, 0))
    }
}
