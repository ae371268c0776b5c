//! Grouping events by a *field*: the value that a regular expression takes from a message, such as a customer's name.
//!
//! A reply seldom names its customer, and only the protocol says which request it answers. So by default an
//! event gets every value that it could have, as in `ann or bob` ([`unframed`]). If the user gives the protocol's
//! [`Framing`], each byte gets the value of its own request ([`framed`]).

mod framed;
mod http;
mod lines;
#[cfg(test)]
mod tests;
mod unframed;
mod values;

use std::collections::{HashMap, hash_map::Entry};
use std::time::Instant;

use contrail_machine::{Channel, Event, EventNumber, InstructionCount};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, Expression, Legend, Recording, Side};

pub use self::framed::Framing;
use self::values::{Alternatives, Values};
pub use self::values::{BETWEEN_ALTERNATIVES, EXPIRED_VALUES};
use crate::peers::is_on_a_connection;
use crate::sieve::Tally;
use crate::{Marked, Sifting, VIEW_BYTES_MAX};

/// The values of some events of one side.
pub(crate) struct Fields {
    values: Values,
    /// An event has several entries if its bytes belong to several requests.
    events: Assignments,
    tallies: HashMap<Alternatives, Tally>,
}

/// It is sorted once it is complete.
type Assignments = Vec<(EventNumber, Alternatives)>;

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
    /// Only a connection's events are cut from a stream at arbitrary places.
    is_connection: bool,
    /// Unknown for a connection whose opening is not in the recording.
    requests: Option<Side>,
    /// Whether the channel may have had events in a part of the run that has expired.
    lacks_start: bool,
}

/// An event whose values are wanted. There may be millions, so this is smaller than an [`Event`].
#[derive(Clone, Copy)]
struct Asked {
    number: EventNumber,
    instruction: InstructionCount,
    channel: Channel,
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
            (Legend::new(recording), HashMap::new(), vec![]);
        let mut time = Range { first: u64::MAX, last: u64::MAX };
        for event in events {
            let event @ Event { number, instruction, channel, .. } = event?;
            if let Entry::Vacant(slot) = channels.entry(channel) {
                let (kind, start) = ChannelKind::of(recording, &mut legend, side, &event)?;
                time.first = time.first.min(start);
                slot.insert(kind);
            }
            values.reserve(size_of::<Asked>() + size_of::<(EventNumber, Alternatives)>())?;
            asked.push(Asked { number, instruction, channel });
        }
        let numbers = || channels.keys().map(|channel| u64::from(channel.0));
        let term =
            |(first, last)| Term { time, channels: Range { first, last }, ..Term::EVERYTHING };
        let selector =
            Selector { terms: Vec::from_iter(numbers().min().zip(numbers().max()).map(term)) };
        let deadline = sifting.deadline;
        let question = Question { recording, side, expression, channels, selector, deadline };

        let mut events = match &sifting.framing {
            Some(framing) => framed::assign(&question, framing, &asked, marks, &mut values)?,
            None => Vec::new(),
        };
        events.sort_unstable();
        events.dedup();
        asked.retain(|event| events.binary_search_by_key(&event.number, |it| it.0).is_err());
        events.extend(unframed::assign(&question, &asked, &mut values)?);
        events.sort_unstable();
        Ok((!question.is_late()).then(|| Fields { values, events, tallies: HashMap::new() }))
    }

    /// Counts the event in each of its groups that is `within` the wanted one, and says whether there is any.
    pub(crate) fn count(&mut self, event: &Event, within: Option<&str>) -> bool {
        let later = &self.events[self.events.partition_point(|it| it.0 < event.number)..];
        let mut is_within = false;
        for &(_, alternatives) in later.iter().take_while(|it| it.0 == event.number) {
            if within.is_none_or(|wanted| self.values.is_within(alternatives, wanted)) {
                self.tallies.entry(alternatives).or_default().add(Tally::of(event));
                is_within = true;
            }
        }
        is_within
    }

    /// The groups of the events that were counted, by name.
    pub(crate) fn into_groups(self, within: Option<&str>) -> HashMap<String, Tally> {
        self.values.groups(self.tallies, within)
    }
}

impl Question<'_> {
    fn is_late(&self) -> bool {
        self.deadline.is_some_and(|deadline| Instant::now() > deadline)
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
        if let Some(connection) = legend.connection(side, event)? {
            let requests = Some(if connection.dialled { Side::Outputs } else { Side::Inputs });
            let kind = ChannelKind { is_connection: true, requests, lacks_start: false };
            return Ok((kind, connection.opening.time.0));
        }
        let is_connection = is_on_a_connection(legend, event)?;
        let requests = (!is_connection).then_some(Side::Inputs);
        let start = recording.start();
        Ok((
            ChannelKind { is_connection, requests, lacks_start: start.inputs + start.outputs > 0 },
            0,
        ))
    }
}

/// Merges what was found among the inputs and among the outputs into the order of the run. An error comes first.
fn in_run_order<T>(
    mut of_side: impl FnMut(Side) -> Box<dyn Iterator<Item = Result<T, Error>>>,
    moment: impl Fn(&T) -> InstructionCount,
) -> impl Iterator<Item = Result<(Side, T), Error>> {
    let mut sides = [Side::Inputs, Side::Outputs].map(|side| (side, of_side(side).peekable()));
    std::iter::from_fn(move || {
        let heads = sides.iter_mut().enumerate().filter_map(|(place, (_, items))| {
            Some((items.peek()?.as_ref().ok().map(&moment), place))
        });
        let (_, place) = heads.min()?;
        let (side, items) = &mut sides[place];
        Some(items.next()?.map(|item| (*side, item)))
    })
}
