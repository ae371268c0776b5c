//! Which input a reply answers. The recording does not say, so it is taken to be the last input on
//! the reply's channel.

use std::collections::HashMap;

use contrail_api::RequestOfReply;
use contrail_machine::{Channel, Event, EventNumber, InstructionCount, RANDOM_CHANNEL};
use contrail_query::{Grain, Range, RunSet};
use contrail_recording::{Error, Recording, Side};

use crate::excerpt;

/// Within this first part of a block of the index, the block before is searched too.
const BLOCK_MARGIN_DIVISOR: u64 = 16;

/// The request of each reply, in any order. One that came thousands of inputs earlier may be missed.
pub fn requests_of(recording: &Recording, replies: &[Event]) -> Result<Vec<Option<Event>>, Error> {
    let windows: Vec<Option<Range>> =
        replies.iter().map(|reply| window(recording, Side::Inputs, reply.instruction)).collect();
    let mut searched = RunSet::default();
    windows.iter().for_each(|window| searched.add(window.as_slice()));
    let searched = searched.into_runs();
    let mut inputs = recording.events_among(Side::Inputs, Grain::Event, &searched).peekable();

    let mut in_order: Vec<usize> = (0..replies.len()).collect();
    in_order.sort_by_key(|&index| replies[index].instruction);
    let mut latest: HashMap<Channel, Option<Event>> =
        replies.iter().map(|reply| (reply.channel, None)).collect();
    let mut requests = vec![None; replies.len()];
    for index in in_order {
        let Event { instruction, channel, .. } = replies[index];
        let is_earlier = |input: &Result<Event, Error>| {
            input.as_ref().map_or(true, |input| input.instruction < instruction)
        };
        while let Some(input) = inputs.next_if(is_earlier).transpose()? {
            latest.entry(input.channel).and_modify(|known| *known = Some(input));
        }
        // An input from before the window may have later ones that were not looked at.
        let is_near =
            |input: &Event| windows[index].is_some_and(|near| near.contains(input.number.0));
        requests[index] = latest[&channel].filter(is_near);
    }
    Ok(requests)
}

/// An output with its request, or else with the last message on any channel, as for a line of a log.
pub fn reply(recording: &Recording, number: EventNumber) -> Result<Option<RequestOfReply>, Error> {
    let Some(reply) = recording.event(Side::Outputs, number)? else { return Ok(None) };
    let request = match requests_of(recording, &[reply])?[0] {
        Some(request) => Some(request),
        None => last_message_before(recording, reply.instruction)?,
    };
    Ok(Some(RequestOfReply {
        reply: excerpt::listed(recording, Side::Outputs, &reply)?,
        request: request
            .map(|input| excerpt::listed(recording, Side::Inputs, &input))
            .transpose()?,
    }))
}

/// A message is an input that is no clock reading and no random bytes.
pub(crate) fn last_message_before(
    recording: &Recording,
    moment: InstructionCount,
) -> Result<Option<Event>, Error> {
    last_before(recording, Side::Inputs, moment, |input| input.channel < RANDOM_CHANNEL)
}

pub(crate) fn last_before(
    recording: &Recording,
    side: Side,
    moment: InstructionCount,
    is_wanted: impl Fn(&Event) -> bool,
) -> Result<Option<Event>, Error> {
    let (window, mut last) = (window(recording, side, moment), None);
    for event in recording.events_among(side, Grain::Event, window.as_slice()) {
        let event = event?;
        if event.instruction >= moment {
            break;
        }
        if is_wanted(&event) {
            last = Some(event);
        }
    }
    Ok(last)
}

/// The numbers of some events, among which are the last ones before `moment`.
fn window(recording: &Recording, side: Side, moment: InstructionCount) -> Option<Range> {
    let (mut before, mut last) = (None, None);
    for block in recording.outlines(side).take_while(|block| block.instructions.first < moment.0) {
        before = last.replace(block);
    }
    let last = last?;
    let margin = (last.instructions.last - last.instructions.first) / BLOCK_MARGIN_DIVISOR;
    let first = before.filter(|_| moment.0 <= last.instructions.first + margin).unwrap_or(last);
    Some(Range { first: first.numbers.first, last: last.numbers.last })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::echo;

    #[test]
    fn a_request_is_the_last_input_on_the_replys_channel() {
        let recording = echo((0..30).map(|index| (index % 3, "text".to_owned())));
        let reply = |number, channel| {
            let sent = recording.event(Side::Outputs, EventNumber(number)).unwrap().unwrap();
            Event { channel: Channel(channel), ..sent }
        };
        let replies = [reply(20, 2), reply(4, 0), reply(1, 2), reply(20, 0)];
        let requests = requests_of(&recording, &replies).unwrap();
        let numbers: Vec<_> = requests.iter().map(|one| one.map(|input| input.number.0)).collect();
        assert_eq!(numbers, [Some(20), Some(3), None, Some(18)]);
    }
}
