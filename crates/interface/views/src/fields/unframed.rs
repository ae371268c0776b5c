//! Every value that an event could have, when nothing says where its channel's messages begin.
//!
//! On a connection, an event may hold a part of any message, so it could have any value that the connection
//! carries. Only a reply cannot have the value of a later request.
//!
//! On any other channel an event is a whole message, or several. So it has the values of its own matches, or if it has
//! none, it could have any that the channel has carried before.

use std::collections::{HashMap, HashSet};

use contrail_machine::{Channel, Event, InstructionCount, Position};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, EventBytes, Expression, Hit, Needle, Recording, Side, TextPart};

use super::values::{ENTRY_BYTES, Value, Values};
use super::{Asked, Assignments, Question, in_run_order};

/// A value is completed from so many later events, and so many bytes of each.
const CONTINUATION_MAX: usize = 256;

/// Reads the values out of the events that a search has found.
struct ValueReader<'a> {
    recording: &'a Recording,
    expression: &'a Expression,
    side: Side,
    bytes: EventBytes,
}

/// `asked` are in order. The result is incomplete if the question's deadline has passed.
pub(super) fn assign(
    question: &Question,
    asked: &[Asked],
    values: &mut Values,
) -> Result<Assignments, Error> {
    let &Question { recording, side: asked_side, ref channels, ref selector, .. } = question;
    if asked.is_empty() {
        return Ok(Vec::new());
    }
    // Each value of a channel, with the moment from which an event that was asked about could have it.
    let mut carried = HashMap::<Channel, Vec<(InstructionCount, Value)>>::new();
    for &Asked { channel, .. } in asked {
        let expired =
            channels[&channel].lacks_start.then_some((InstructionCount(0), Value::EXPIRED));
        carried.entry(channel).or_insert_with(|| Vec::from_iter(expired));
    }
    let (mut seen, mut own) = (HashSet::new(), HashMap::new());
    let expression = &question.expression.clone().to_the_ends_of_lines();
    let needle = Needle::Expression(expression.clone());
    let [mut inputs, mut outputs] = [Side::Inputs, Side::Outputs].map(|side| ValueReader {
        recording,
        expression,
        side,
        bytes: recording.event_bytes(side),
    });
    let hits =
        in_run_order(|side| recording.find(side, selector, &needle), |hit| hit.event.instruction);
    for hit in hits.take_while(|_| !question.is_late()) {
        let (side, hit) = hit?;
        let Event { channel, instruction, number, .. } = hit.event;
        let Some(of_channel) = carried.get_mut(&channel) else { continue };
        let kind = channels[&channel];
        let reader = if side == Side::Inputs { &mut inputs } else { &mut outputs };
        let found = reader.values_of(&hit, kind.is_connection && needle.reach() > 0, values)?;
        let is_request_of_a_reply = kind.requests == Some(side) && side != asked_side;
        let since = match is_request_of_a_reply || !kind.is_connection {
            true => hit.split.first().map_or(instruction, |part| part.event.instruction),
            false => InstructionCount(0),
        };
        for &value in found.iter().filter(|&&value| seen.insert((channel, value))) {
            values.reserve(ENTRY_BYTES)?;
            of_channel.push((since, value));
        }
        if !kind.is_connection
            && side == asked_side
            && asked.binary_search_by_key(&number, |it| it.number).is_ok()
        {
            own.insert(number, values.set(found)?);
        }
    }

    let mut lists = HashMap::new();
    for (&channel, of_channel) in &mut carried {
        of_channel.sort_unstable();
        lists.insert(channel, values.list(&Vec::from_iter(of_channel.iter().map(|it| it.1)))?);
    }
    let assignment = |&Asked { number, instruction, channel }: &Asked| {
        let so_far = carried[&channel].partition_point(|&(since, _)| since <= instruction);
        (number, own.get(&number).copied().unwrap_or(lists[&channel].first(so_far)))
    };
    Ok(asked.iter().map(assignment).collect())
}

impl ValueReader<'_> {
    /// Those of a match that several events split, and those of the event's own bytes.
    fn values_of(
        &mut self,
        Hit { event, split }: &Hit,
        may_go_on: bool,
        values: &mut Values,
    ) -> Result<Vec<Value>, Error> {
        let mut text = Vec::new();
        for &TextPart { event: earlier, offsets: Range { first, last } } in split {
            if earlier != *event {
                let position = Position(earlier.position.0 + first);
                text.extend(self.bytes.read(position, (last - first + 1) as u32)?);
            }
        }
        text.extend(self.bytes.of(event)?);
        let mut found = Vec::from_iter(self.expression.values_in(&text));
        let mut longer = None;
        if let Some(last) = found.last().filter(|it| may_go_on && is_open(&text[it.end..]))
            && !text.ends_with(b"\n")
        {
            let start = last.start;
            let [end_of_turn, end] = self.complete(event, last.clone(), &mut text)?;
            *found.last_mut().expect("it was just seen") = start..end_of_turn;
            longer = Some(start..end);
        }
        found.into_iter().chain(longer).map(|value| values.value(&text[value])).collect()
    }

    /// The `value` reaches the end of `text`, with which the event ends. This adds what the next events have of it.
    /// The value may also have ended where the other side spoke, so this returns its end at that point, and its last end.
    fn complete(
        &mut self,
        event: &Event,
        value: std::ops::Range<usize>,
        text: &mut Vec<u8>,
    ) -> Result<[usize; 2], Error> {
        let (channels, time) =
            (Range::only(event.channel.0.into()), Range { first: event.time.0, last: u64::MAX });
        let selector = Selector { terms: vec![Term { channels, time, ..Term::EVERYTHING }] };
        let is_past =
            |it: &Result<Event, Error>| matches!(it, Ok(it) if it.instruction <= event.instruction);
        let later = |side| self.recording.events(side, &selector).skip_while(is_past);
        let other_side = if self.side == Side::Inputs { Side::Outputs } else { Side::Inputs };
        let turn = later(other_side).next().transpose()?.map_or(u64::MAX, |it| it.instruction.0);
        let (mut end_of_turn, mut end) = (value.end, value.end);
        for next in later(self.side).take(CONTINUATION_MAX) {
            let (Event { position, len, instruction, .. }, joint) = (next?, text.len());
            text.extend(self.bytes.read(position, len.min(CONTINUATION_MAX as u32))?);
            let longer = self.expression.values_in(text).find(|it| it.start == value.start);
            let longer = longer.map_or(end, |it| it.end.max(end));
            // A value does not swallow the beginning of the next match.
            let values_from = |start: usize| self.expression.values_in(&text[start..]).count();
            if values_from(longer.max(joint)) < values_from(joint) {
                break;
            }
            end = longer;
            if instruction.0 < turn {
                end_of_turn = end;
            }
            if !is_open(&text[end..]) || len as usize > CONTINUATION_MAX {
                break;
            }
        }
        Ok([end_of_turn, end])
    }
}

/// Whether a value may go on though these bytes follow it: there are none, or only the beginning of a character.
fn is_open(rest: &[u8]) -> bool {
    str::from_utf8(rest)
        .map_or_else(|it| it.valid_up_to() == 0 && it.error_len().is_none(), str::is_empty)
}
