//! Grouping events by a *field*: the value that a regular expression takes from a message, such as a customer's name.
//!
//! A reply seldom names its customer, and only the protocol says which request it answers. So by default an
//! event gets every value that it could have, as in `ann or bob` or `ann or (no match)` ([`unframed`]). If the user gives the protocol's
//! [`Framing`], each byte gets the value of its own request ([`framed`]).

mod anonymous;
mod asked;
mod bodies;
mod framed;
mod http;
mod lines;
mod names;
mod scanner;
mod stream;
#[cfg(test)]
mod tests;
mod unframed;
mod values;

use std::collections::{HashMap, hash_map::Entry};
use std::rc::Rc;
use std::time::Instant;

use contrail_machine::{Channel, Event, EventNumber, InstructionCount};
use contrail_query::{Grain, Range, RunSet};
use contrail_recording::{
    ARGUMENTS_CHANNEL, ENVIRONMENT_CHANNEL, Error, Expression, Legend, Outline, Recording, Side,
};

use self::asked::Asked;
pub use self::framed::Framing;
use self::names::Wanted;
pub(crate) use self::names::are_alike;
pub use self::names::{BETWEEN_ALTERNATIVES, EXPIRED_VALUES, NO_MATCH, UNKNOWN_VALUE};
use self::stream::Division;
use self::unframed::Carried;
pub(crate) use self::values::Customers;
use self::values::Values;
use crate::peers::is_on_a_connection;
use crate::sieve::Tally;
use crate::{EVENTS_PER_CLOCK_READING, Marked, Sifting, VIEW_BYTES_MAX};

/// The values of some events of one side.
pub(crate) struct Fields {
    values: Values,
    asked: Asked,
    carried: Carried,
}

/// The offset at which each part of an event begins, and whose that part is.
pub(crate) type Parts = Vec<(u64, Rc<Customers>)>;

/// What both ways of finding the values start from.
struct Question<'a> {
    recording: &'a Recording,
    side: Side,
    expression: &'a Expression,
    channels: HashMap<Channel, ChannelKind>,
    /// For the inputs and the outputs, the numbers of the events in the blocks that may have any of those channels'.
    blocks: [Vec<Range>; 2],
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
    /// Its events at these times are read.
    times: Range,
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
        let wanted = sifting.within.as_deref().map(|it| Wanted::new(it, sifting.ignores_case));
        let asked = Asked::new(wanted);
        Fields::assign((recording, side), events, marks, expression, sifting, asked)
    }

    /// Divides each of the `events`, which are in order, by the values of its bytes. The sifting has no deadline.
    pub(crate) fn divide(
        recording: &Recording,
        side: Side,
        events: &[Event],
        expression: &Expression,
        sifting: &Sifting,
    ) -> Result<HashMap<EventNumber, Parts>, Error> {
        let whole = |event: Event| Marked {
            event,
            offsets: vec![Range { first: 0, last: u64::from(event.len) - 1 }],
        };
        let (all, asked) = (events.iter().copied().map(Ok), Asked::keeping_parts());
        let fields = Fields::assign((recording, side), all, whole, expression, sifting, asked)?;
        let mut fields = fields.expect("there is no deadline");
        events.iter().for_each(|event| _ = fields.count(event));
        let mut known = HashMap::new();
        let mut named = |(offset, it)| {
            (
                offset,
                known.entry(it).or_insert_with(|| Rc::new(fields.values.customers(it))).clone(),
            )
        };
        let all = fields.asked.parts.unwrap_or_default().into_iter();
        Ok(all
            .map(|(number, parts)| (number, parts.into_iter().map(&mut named).collect()))
            .collect())
    }

    fn assign(
        (recording, side): (&Recording, Side),
        events: impl Iterator<Item = Result<Event, Error>>,
        marks: impl Fn(Event) -> Marked,
        expression: &Expression,
        sifting: &Sifting,
        mut asked: Asked,
    ) -> Result<Option<Fields>, Error> {
        let mut values = Values::new(sifting.event_bytes_max.unwrap_or(0).max(VIEW_BYTES_MAX));
        let (mut legend, mut channels) = (Legend::new(recording), HashMap::new());
        for event in events {
            let event @ Event { number, instruction, channel, time, .. } = event?;
            let kind = match channels.entry(channel) {
                Entry::Vacant(slot) => {
                    slot.insert(ChannelKind::of(recording, &mut legend, side, &event)?)
                }
                Entry::Occupied(known) => known.into_mut(),
            };
            kind.last_asked = instruction;
            kind.times.last = time.0.saturating_add(sifting.field_reach.unwrap_or(u64::MAX));
            asked.add(number, &mut values)?;
        }
        let (blocks, deadline) = (blocks_of(recording, &channels), sifting.deadline);
        let question = Question { recording, side, expression, channels, blocks, deadline };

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
        self.values.groups(self.asked.tallies, self.asked.within.as_ref())
    }
}

impl Question<'_> {
    fn is_late(&self) -> bool {
        self.deadline.is_some_and(|deadline| Instant::now() > deadline)
    }

    /// The selected inputs and outputs in the order of the run, until the deadline. An error comes first.
    fn events(&self) -> impl Iterator<Item = Result<(Side, Event), Error>> {
        let is_read = |event: &Event| {
            self.channels.get(&event.channel).is_some_and(|kind| kind.times.contains(event.time.0))
        };
        let events = move |side| {
            let blocks = &self.blocks[usize::from(side == Side::Outputs)];
            let all = self.recording.events_among(side, Grain::Event, blocks);
            (side, all.filter(move |event| event.as_ref().map_or(true, is_read)).peekable())
        };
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

fn blocks_of(recording: &Recording, channels: &HashMap<Channel, ChannelKind>) -> [Vec<Range>; 2] {
    let (mut numbers, mut times) = (RunSet::default(), RunSet::default());
    for (channel, kind) in channels {
        numbers.add(&[Range::only(channel.0.into())]);
        times.add(&[kind.times]);
    }
    let (numbers, times) = (numbers.into_runs(), times.into_runs());
    let may_have_any = |block: &Outline| {
        block.times.clip(&times).next().is_some()
            && block.channels.iter().flatten().any(|own| own.clip(&numbers).next().is_some())
    };
    [Side::Inputs, Side::Outputs].map(|side| {
        recording.outlines(side).filter(may_have_any).map(|block| block.numbers).collect()
    })
}

impl ChannelKind {
    fn of(
        recording: &Recording,
        legend: &mut Legend,
        side: Side,
        event: &Event,
    ) -> Result<ChannelKind, Error> {
        let last_asked = event.instruction;
        if let Some(opening) = legend.opening(side, event)? {
            let requests = Some(if opening.dialled { Side::Outputs } else { Side::Inputs });
            let kind = ChannelKind {
                division: Division::Stream,
                requests,
                lacks_start: false,
                last_asked,
                times: Range { first: opening.event.time.0, ..Range::ALL },
            };
            return Ok(kind);
        }
        let (division, requests) = if is_on_a_connection(legend, event)? {
            (Division::Stream, None)
        } else if event.channel < ARGUMENTS_CHANNEL && legend.speaks_protocol()? {
            (Division::Lines, Some(Side::Inputs))
        } else if [ARGUMENTS_CHANNEL, ENVIRONMENT_CHANNEL].contains(&event.channel) {
            (Division::Messages, Some(Side::Inputs))
        } else {
            (Division::MessagesOrPieces, Some(Side::Inputs))
        };
        let lacks_start = recording.start().inputs + recording.start().outputs > 0;
        Ok(ChannelKind { division, requests, lacks_start, last_asked, times: Range::ALL })
    }
}
