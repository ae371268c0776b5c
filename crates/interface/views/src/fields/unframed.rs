//! Every value that an event could have, when nothing says where its channel's messages begin.
//!
//! On a connection, an event may hold a part of any message, so it could have any value that the connection
//! carries. Only a reply cannot have the value of a request that has not begun. One that has begun may
//! still lack its field, as when a server answers a head before it reads the body.
//!
//! On any other channel an event has the values of its lines. A line without a match may belong to a longer message,
//! so it could have any earlier value, or the next. If the channel has no lines, each event stands for one.
//!
//! To have no value is one of the possibilities, unless the bytes rule that out ([`super::anonymous`]).

use std::collections::{HashMap, VecDeque, hash_map::Entry};

use contrail_machine::{Channel, Event, EventNumber, InstructionCount, Position};
use contrail_recording::{Error, EventBytes, Side, StreamExpression};

use super::anonymous::Anonymous;
use super::asked::Asked;
use super::bodies::Bodies;
use super::framed::Role;
use super::stream::{Division, Place, Stream};
use super::values::{Alternatives, Value, Values};
use super::{ChannelKind, Question};

/// A longer event is taken as several.
const EVENT_BYTES_MAX: u32 = 16 << 20;
/// With more channels than this, another pass finds where each ends, so that its reader can be dropped there.
const READERS_KEPT_MAX: usize = 1000;
/// About what an entry of [`Reader::carried`] takes.
const CARRIED_BYTES: usize = 32;

/// The values that each channel has carried, for the events that have none of their own.
#[derive(Default)]
pub(super) struct Carried {
    /// A channel's values, and where their moments begin in `moments`.
    channels: HashMap<Channel, (Alternatives, usize)>,
    /// From when an event could have each value. They ascend within a channel.
    moments: Vec<InstructionCount>,
}

/// What is known of a channel before it is read.
#[derive(Clone, Copy)]
struct Outline {
    division: Division,
    last_event: Option<InstructionCount>,
}

/// Reads both directions of one channel.
struct Reader {
    kind: ChannelKind,
    division: Division,
    /// The direction that is asked about, and the other.
    streams: [Stream; 2],
    /// The side that spoke last, and since when.
    turn: Option<(Side, InstructionCount)>,
    /// Each value, and the moment from which an event could have it.
    carried: HashMap<Value, InstructionCount>,
    /// The earliest moment at which the request that has the next match may have begun.
    next_request: Option<InstructionCount>,
    /// For each direction, the offset of the latest match, and the moment from which its value counts.
    latest: [Option<(u64, InstructionCount)>; 2],
    lines: Lines,
    anonymous: Anonymous,
    bodies: Bodies,
}

/// Gives the asked events the values of their lines.
#[derive(Default)]
struct Lines {
    /// The events whose lines may still get matches, with their first and last line.
    waiting: VecDeque<(EventNumber, [u64; 2])>,
    /// The first and last line of each match that a waiting or a later event may touch.
    matches: Vec<([u64; 2], Value)>,
    /// The lines before this have all their matches.
    settled: u64,
    latest_match: Option<Place>,
}

/// Decides the `asked` events that have values of their own. The result is incomplete if the question's deadline has passed.
pub(super) fn assign(
    question: &Question,
    asked: &mut Asked,
    values: &mut Values,
) -> Result<Carried, Error> {
    let (mut carried, mut readers) = (Carried::default(), HashMap::<Channel, Reader>::new());
    if asked.are_all_decided() {
        return Ok(carried);
    }
    let (mut unread, pattern) = (outlines(question)?, StreamExpression::new(question.expression));
    let mut bytes = [Side::Inputs, Side::Outputs].map(|it| question.recording.event_bytes(it));
    for event in question.events() {
        let (side, event @ Event { channel, instruction, .. }) = event?;
        let Some(&Outline { division, last_event }) = unread.get(&channel) else { continue };
        let reader = match readers.entry(channel) {
            Entry::Occupied(known) => {
                values.release(known.get().held_bytes());
                known.into_mut()
            }
            Entry::Vacant(slot) => slot.insert(Reader::new(question.channels[&channel], division)),
        };
        let first_line = reader.streams[0].unit;
        let bytes = &mut bytes[usize::from(side == Side::Outputs)];
        let ends_line = reader.take(question, &pattern, (side, &event), bytes, values)?;
        if division != Division::Stream && side == question.side {
            if asked.is_undecided(event.number) {
                let last_line = reader.streams[0].unit - u64::from(ends_line);
                reader.lines.waiting.push_back((event.number, [first_line, last_line]));
            }
            let settled =
                reader.streams[0].unsettled().map_or(reader.streams[0].unit, |it| it.unit);
            reader.lines.settle(settled, asked, values)?;
        }
        if last_event != Some(instruction) && !reader.knows_enough(instruction) {
            values.reserve(reader.held_bytes())?;
            continue;
        }
        let reader = readers.remove(&channel).expect("it was just used");
        carried.add(channel, reader.finish(question, &pattern, asked, values)?, values)?;
        unread.remove(&channel);
        if unread.is_empty() {
            break;
        }
    }
    for (channel, reader) in readers {
        values.release(reader.held_bytes());
        carried.add(channel, reader.finish(question, &pattern, asked, values)?, values)?;
    }
    Ok(carried)
}

fn outlines(question: &Question) -> Result<HashMap<Channel, Outline>, Error> {
    let outline = |(&channel, kind): (&Channel, &ChannelKind)| {
        (channel, Outline { division: kind.division, last_event: None })
    };
    let mut outlines = HashMap::from_iter(question.channels.iter().map(outline));
    let may_have_lines = outlines.values().filter(|it| it.division == Division::MessagesOrPieces);
    let mut without_lines = may_have_lines.count();
    let needs_ends = outlines.len() > READERS_KEPT_MAX;
    let mut bytes = question.recording.event_bytes(question.side);
    for event in question.events() {
        if !needs_ends && without_lines == 0 {
            break;
        }
        let (side, Event { channel, instruction, position, len, .. }) = event?;
        let Some(outline) = outlines.get_mut(&channel) else { continue };
        outline.last_event = needs_ends.then_some(instruction);
        if outline.division == Division::MessagesOrPieces && side == question.side {
            for offset in (0..len).step_by(EVENT_BYTES_MAX as usize) {
                let position = Position(position.0 + u64::from(offset));
                if bytes.read(position, (len - offset).min(EVENT_BYTES_MAX))?.contains(&b'\n') {
                    outline.division = Division::LinesOrMessages;
                    without_lines -= 1;
                    break;
                }
            }
        }
    }
    Ok(outlines)
}

impl Carried {
    pub(super) fn values_of(&self, event: &Event) -> Alternatives {
        let Some(&(all, start)) = self.channels.get(&event.channel) else {
            return Alternatives::default();
        };
        let moments = &self.moments[start..start + all.count()];
        all.first(moments.partition_point(|&since| since <= event.instruction))
    }

    fn add(
        &mut self,
        channel: Channel,
        mut carried: Vec<(InstructionCount, Value)>,
        values: &mut Values,
    ) -> Result<(), Error> {
        carried.sort_unstable();
        let (moments, list): (Vec<_>, Vec<_>) = carried.into_iter().unzip();
        values.reserve(size_of_val(&moments[..]))?;
        self.channels.insert(channel, (values.list(&list)?, self.moments.len()));
        self.moments.extend(moments);
        Ok(())
    }
}

impl Reader {
    fn new(kind: ChannelKind, division: Division) -> Reader {
        let carried =
            HashMap::from_iter(kind.lacks_start.then_some((Value::EXPIRED, InstructionCount(0))));
        let (streams, lines) = Default::default();
        Reader {
            kind,
            division,
            streams,
            turn: None,
            carried,
            next_request: None,
            latest: [None; 2],
            lines,
            anonymous: Anonymous::new(division == Division::Stream),
            bodies: Bodies::default(),
        }
    }

    /// That of the direction that is asked about, or of the other.
    fn role(&self, question: &Question, is_asked_side: bool) -> Role {
        let asks_about_requests = self.kind.requests.unwrap_or(Side::Inputs) == question.side;
        if is_asked_side == asks_about_requests { Role::Request } else { Role::Reply }
    }

    /// Says whether the event ends a line.
    fn take(
        &mut self,
        question: &Question,
        pattern: &StreamExpression,
        (side, event): (Side, &Event),
        reader: &mut EventBytes,
        values: &mut Values,
    ) -> Result<bool, Error> {
        let turn = self.turn.filter(|it| it.0 == side).map_or(event.instruction, |it| it.1);
        self.turn = Some((side, turn));
        if side != question.side
            && self.kind.requests == Some(side)
            && !self.division.is_by_events()
        {
            self.next_request.get_or_insert(event.instruction);
        }
        let (place, mut ends_line) = (usize::from(side != question.side), false);
        let mut stream = std::mem::take(&mut self.streams[place]);
        let role = self.role(question, place == 0);
        for offset in (0..event.len).step_by(EVENT_BYTES_MAX as usize) {
            let position = Position(event.position.0 + u64::from(offset));
            let bytes = reader.read(position, (event.len - offset).min(EVENT_BYTES_MAX))?;
            let (reading, moments) = ((pattern, self.division), [event.instruction, turn]);
            self.take_as_messages(question, pattern, (role, bytes), event.instruction, values)?;
            stream.take(reading, bytes, moments, &mut |ends, value| {
                self.note(question, place == 0, ends, values.value(value)?);
                Ok(())
            })?;
            self.anonymous.settle(role, stream.settled_offset());
            ends_line = self.division.is_by_events() || bytes.ends_with(b"\n");
        }
        self.streams[place] = stream;
        Ok(ends_line)
    }

    /// Looks for messages without the field, and for the values that only the bodies of HTTP show.
    fn take_as_messages(
        &mut self,
        question: &Question,
        pattern: &StreamExpression,
        (role, bytes): (Role, &[u8]),
        now: InstructionCount,
        values: &mut Values,
    ) -> Result<(), Error> {
        let asks_about_replies = self.kind.requests.is_some_and(|it| it != question.side);
        let carry = &mut |role, began, value: Option<&[u8]>| {
            let is_request_of_a_reply = asks_about_replies && role == Role::Request;
            let since = if is_request_of_a_reply { began } else { InstructionCount(0) };
            let known = self.carried.entry(values.value(value)?).or_insert(since);
            *known = since.min(*known);
            Ok(())
        };
        let mut outcome = Ok(());
        self.anonymous.take(role, bytes, now, &mut |role, token| {
            if outcome.is_ok() && self.division == Division::Stream {
                outcome = self.bodies.take(pattern, (role, &token), now, carry);
            }
        });
        outcome
    }

    fn note(
        &mut self,
        question: &Question,
        is_on_asked_side: bool,
        [first, last]: [Place; 2],
        value: Value,
    ) {
        self.anonymous.note(self.role(question, is_on_asked_side), [first.offset, last.offset]);
        let is_request_of_a_reply =
            !is_on_asked_side && self.kind.requests.is_some_and(|it| it != question.side);
        let since = match self.division {
            Division::Stream if !is_request_of_a_reply => InstructionCount(0),
            Division::Lines | Division::LinesOrMessages if is_on_asked_side => {
                let earlier =
                    self.lines.latest_match.map(|it| it.instruction.min(first.instruction));
                earlier.map_or(first.turn, |it| it.max(first.turn))
            }
            _ => self.next_request.map_or(first.instruction, |it| it.min(first.instruction)),
        };
        // A match may be found twice, with different ends.
        let latest = &mut self.latest[usize::from(!is_on_asked_side)];
        let since = latest.filter(|it| it.0 == first.offset).map_or(since, |it| it.1);
        *latest = Some((first.offset, since));
        if !is_on_asked_side && self.next_request.is_some() {
            self.next_request = Some(first.instruction);
        }
        self.carried.entry(value).and_modify(|it| *it = since.min(*it)).or_insert(since);
        if is_on_asked_side && self.division != Division::Stream {
            self.lines.matches.push(([first.unit, last.unit], value));
            let latest = self.lines.latest_match.filter(|it| it.offset > first.offset);
            self.lines.latest_match = latest.or(Some(first));
        }
    }

    /// Whether no event after `now` can change the values of an asked one.
    fn knows_enough(&self, now: InstructionCount) -> bool {
        let is_past = |moment| moment > self.kind.last_asked;
        let has_next_value = self.lines.latest_match.is_some_and(|it| is_past(it.instruction))
            || self.turn.is_some_and(|(_, since)| is_past(since));
        is_past(now)
            && self.division != Division::Stream
            && (self.division.is_by_events() || has_next_value)
            && self.next_request.is_none_or(is_past)
            && self.lines.waiting.is_empty()
            && self.streams.iter().filter_map(Stream::unsettled).all(|it| is_past(it.instruction))
    }

    /// Returns each value that the channel has carried, after the moment from which an event could have it.
    fn finish(
        mut self,
        question: &Question,
        pattern: &StreamExpression,
        asked: &mut Asked,
        values: &mut Values,
    ) -> Result<Vec<(InstructionCount, Value)>, Error> {
        for (place, stream) in std::mem::take(&mut self.streams).into_iter().enumerate() {
            stream.finish(pattern, &mut |ends, value| {
                self.note(question, place == 0, ends, values.value(value)?);
                Ok(())
            })?;
        }
        self.lines.settle(u64::MAX, asked, values)?;
        let role = self.role(question, true);
        // What has expired stands for any value, and for none.
        if let Some(since) = self.anonymous.finish(role).filter(|_| !self.kind.lacks_start) {
            let since = self.kind.requests.map_or(InstructionCount(0), |_| since);
            self.carried.insert(Value::NONE, since);
        }
        Ok(self.carried.into_iter().map(|(value, since)| (since, value)).collect())
    }

    fn held_bytes(&self) -> usize {
        let Lines { waiting, matches, .. } = &self.lines;
        size_of::<Reader>()
            + self.streams.iter().map(Stream::held_bytes).sum::<usize>()
            + self.anonymous.held_bytes()
            + self.bodies.held_bytes()
            + self.carried.len() * CARRIED_BYTES
            + waiting.len() * size_of::<(EventNumber, [u64; 2])>()
            + size_of_val(&matches[..])
    }
}

impl Lines {
    /// Decides the waiting events that end before the line `settled`, if each of their lines has a match.
    fn settle(
        &mut self,
        settled: u64,
        asked: &mut Asked,
        values: &mut Values,
    ) -> Result<(), Error> {
        if std::mem::replace(&mut self.settled, settled) == settled {
            return Ok(());
        }
        self.matches.sort_unstable();
        // Many events may be parts of the same line.
        let mut previous = None;
        while let Some((number, lines)) =
            self.waiting.pop_front_if(|(_, [_, last])| *last < settled)
        {
            let own = match previous {
                Some((known, own)) if known == lines => own,
                _ => self.values_of(lines).map(|it| values.set(it)).transpose()?,
            };
            previous = Some((lines, own));
            if let Some(own) = own {
                asked.decide(number, own, values);
            }
        }
        let needed = self.waiting.front().map_or(settled, |(_, [first, _])| settled.min(*first));
        self.matches.retain(|([_, last], _)| *last >= needed);
        Ok(())
    }

    /// `None` if one of the lines has no match.
    fn values_of(&self, [first, last]: [u64; 2]) -> Option<Vec<Value>> {
        let (mut without_match, mut values) = (first, Vec::new());
        for &([start, end], value) in self.matches.iter().take_while(|it| it.0[0] <= last) {
            if end >= first && start <= without_match {
                without_match = without_match.max(end + 1);
                values.push(value);
            }
        }
        (without_match > last).then_some(values)
    }
}
