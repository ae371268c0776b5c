//! Which inputs a reply can answer.
//!
//! A recording does not pair requests with replies, and no pattern of events proves a pairing: a
//! server that answers at once and one that keeps a verdict for later can make the very same run.
//! So every earlier message on the reply's channel is a candidate.
//! `journal/bugs/w9-pipelined-replies.md` has the narrower rules that failed.

use std::collections::HashMap;

use contrail_api::{Big, Candidates, KeptFrom, RequestOfReply};
use contrail_machine::{Event, InstructionCount, RANDOM_CHANNEL};
use contrail_query::{Grain, Range};
use contrail_recording::{ChannelInfo, Error, Legend, Outline, Recording, Side};

use crate::excerpt;

/// The higher channels carry the clock, random bytes, and the kit's arguments, files and notices.
pub(crate) const MESSAGE_CHANNELS: Range = Range { first: 0, last: 3_999_999_999 };
/// Fetching a block costs about as much as decoding this many events.
const BLOCK_EVENTS_MIN: u64 = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// No message came before the reply.
    Absent,
    One(Event),
    /// The request is one of `count` inputs, from `first` to `last`.
    Several {
        first: Event,
        last: Event,
        count: u64,
        /// Or else an earlier one, which has expired.
        may_have_expired: bool,
    },
    /// The search reached its limit, or a part of the run that has expired. `last` is the latest candidate, if that was found.
    CutShort {
        last: Option<Event>,
    },
}

/// The last message before a reply, on the reply's channel. It need not be the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastInput {
    Absent,
    Found(Event),
    /// The search reached its limit.
    CutShort,
}

/// How many events a search may read, besides the block that is nearest to each reply.
#[derive(Clone, Copy, Debug)]
pub struct Reach(u64);

/// The messages of all channels are candidates if none has come on the reply's own, as for a line
/// of a log. So they are if the guest dialled that connection, since it then asks for its clients.
pub fn request_of(recording: &Recording, reply: Event, reach: Reach) -> Result<Request, Error> {
    let (channels, last) = match last_inputs(recording, &[reply], reach)?[0] {
        LastInput::CutShort => return Ok(Request::CutShort { last: None }),
        LastInput::Found(last) if !is_dialled(recording, &reply)? => {
            (Range::only(reply.channel.0.into()), Some(last))
        }
        LastInput::Found(_) | LastInput::Absent => {
            let last = last_before(recording, Side::Inputs, reply.instruction, MESSAGE_CHANNELS)?;
            (MESSAGE_CHANNELS, last)
        }
    };
    let has_lost_inputs = recording.start().inputs > 0;
    let Some(last) = last else {
        return Ok(if has_lost_inputs {
            Request::CutShort { last: None }
        } else {
            Request::Absent
        });
    };
    let has_earlier =
        |block: &Outline| block.numbers.first < last.number.0 && block.may_hold(channels);
    let blocks: Vec<Outline> = recording.outlines(Side::Inputs).filter(has_earlier).collect();
    if blocks.iter().map(cost).sum::<u64>() > reach.0 {
        return Ok(Request::CutShort { last: Some(last) });
    }
    let numbers = Vec::from_iter(blocks.iter().map(|block| block.numbers));
    let (mut first, mut count) = (None, 1);
    for input in recording.events_among(Side::Inputs, Grain::Event, &numbers) {
        let input = input?;
        if input.number < last.number && channels.contains(input.channel.0.into()) {
            first.get_or_insert(input);
            count += 1;
        }
    }
    // The connection may be older than the recording, and then so may the request.
    let may_have_expired = has_lost_inputs
        && (channels == MESSAGE_CHANNELS
            || Legend::new(recording).describe(Side::Inputs, &first.unwrap_or(last))?.is_none());
    Ok(match first {
        Some(first) => Request::Several { first, last, count, may_have_expired },
        None if may_have_expired => Request::CutShort { last: Some(last) },
        None => Request::One(last),
    })
}

fn is_dialled(recording: &Recording, output: &Event) -> Result<bool, Error> {
    let info = Legend::new(recording).describe(Side::Outputs, output)?;
    Ok(matches!(info, Some(ChannelInfo::Connection { dialled: true, .. })))
}

/// One for each of the `replies`, which may be in any order.
pub fn last_inputs(
    recording: &Recording,
    replies: &[Event],
    reach: Reach,
) -> Result<Vec<LastInput>, Error> {
    let mut found = vec![LastInput::Absent; replies.len()];
    let mut has_had_a_block = vec![false; replies.len()];
    let mut pending: Vec<usize> = (0..replies.len()).collect();
    pending.retain(|&index| replies[index].channel < RANDOM_CHANNEL);
    pending.sort_by_key(|&index| replies[index].instruction);
    let mut spent = 0;
    for block in Vec::from_iter(recording.outlines(Side::Inputs)).iter().rev() {
        let may_have_its_input = |&index: &usize| {
            let Event { instruction, channel, .. } = replies[index];
            block.instructions.first < instruction.0
                && block.may_hold(Range::only(channel.0.into()))
        };
        let asking: Vec<usize> = pending.iter().copied().filter(may_have_its_input).collect();
        if asking.is_empty() {
            continue;
        }
        spent += cost(block);
        if spent > reach.0 && asking.iter().all(|&index| has_had_a_block[index]) {
            asking.iter().for_each(|&index| found[index] = LastInput::CutShort);
        } else {
            let (numbers, mut latest) = ([block.numbers], HashMap::new());
            let mut inputs =
                recording.events_among(Side::Inputs, Grain::Event, &numbers).peekable();
            latest.extend(asking.iter().map(|&index| (replies[index].channel, LastInput::Absent)));
            for index in asking {
                let Event { instruction, channel, .. } = replies[index];
                let is_earlier = |input: &Result<Event, Error>| {
                    input.as_ref().map_or(true, |input| input.instruction < instruction)
                };
                while let Some(input) = inputs.next_if(is_earlier).transpose()? {
                    latest.entry(input.channel).and_modify(|last| *last = LastInput::Found(input));
                }
                (found[index], has_had_a_block[index]) = (latest[&channel], true);
            }
        }
        pending.retain(|&index| found[index] == LastInput::Absent);
    }
    Ok(found)
}

pub fn describe_reply(
    recording: &Recording,
    reply: Event,
    request: Request,
) -> Result<RequestOfReply, Error> {
    let last = request.last().map(|input| excerpt::listed(recording, Side::Inputs, &input));
    let last_input = last.transpose()?;
    Ok(RequestOfReply {
        kept_from: KeptFrom::of(recording.start()),
        reply: excerpt::listed(recording, Side::Outputs, &reply)?,
        request: last_input.clone().filter(|_| matches!(request, Request::One(_))),
        candidates: request.candidates(recording)?,
        last_input,
        cut_short: matches!(request, Request::CutShort { .. }),
    })
}

/// The last event before `moment` on any of `channels`, however long before.
pub(crate) fn last_before(
    recording: &Recording,
    side: Side,
    moment: InstructionCount,
    channels: Range,
) -> Result<Option<Event>, Error> {
    let earlier = recording.outlines(side).take_while(|block| block.instructions.first < moment.0);
    let blocks: Vec<Outline> = earlier.filter(|block| block.may_hold(channels)).collect();
    for block in blocks.iter().rev() {
        let mut last = None;
        for event in recording.events_among(side, Grain::Event, &[block.numbers]) {
            let event = event?;
            if event.instruction < moment && channels.contains(event.channel.0.into()) {
                last = Some(event);
            }
        }
        if last.is_some() {
            return Ok(last);
        }
    }
    Ok(None)
}

/// In events, as a [`Reach`] counts them.
fn cost(block: &Outline) -> u64 {
    (block.numbers.last - block.numbers.first + 1).max(BLOCK_EVENTS_MIN)
}

impl LastInput {
    pub fn found(self) -> Option<Event> {
        match self {
            LastInput::Found(input) => Some(input),
            LastInput::Absent | LastInput::CutShort => None,
        }
    }
}

impl Request {
    pub fn last(self) -> Option<Event> {
        match self {
            Request::Absent => None,
            Request::One(last) | Request::Several { last, .. } => Some(last),
            Request::CutShort { last } => last,
        }
    }

    pub(crate) fn candidates(self, recording: &Recording) -> Result<Option<Candidates>, Error> {
        let Request::Several { first, last, count, may_have_expired } = self else {
            return Ok(None);
        };
        let [first, last] = [first, last].map(|one| excerpt::listed(recording, Side::Inputs, &one));
        Ok(Some(Candidates { count: Big(count), first: first?, last: last?, may_have_expired }))
    }
}

impl Reach {
    /// Only the block that is nearest to each reply.
    pub const NEARBY: Reach = Reach(0);
    /// About a second's work.
    pub const VIEW: Reach = Reach(8 << 20);
    pub const WHOLE_RUN: Reach = Reach(u64::MAX);
}

#[cfg(test)]
mod tests {
    use contrail_machine::{Channel, EventNumber};

    use super::*;
    use crate::testing::echo;

    fn output(recording: &Recording, number: u64, channel: u32) -> Event {
        let sent = recording.event(Side::Outputs, EventNumber(number)).unwrap().unwrap();
        Event { channel: Channel(channel), ..sent }
    }

    fn input(recording: &Recording, number: u64) -> Event {
        recording.event(Side::Inputs, EventNumber(number)).unwrap().unwrap()
    }

    #[test]
    fn the_last_input_before_a_reply_is_on_the_replys_channel() {
        let recording = echo((0..30).map(|index| (index % 3, "text".to_owned())));
        let replies = [(20, 2), (4, 0), (1, 2), (20, 0)]
            .map(|(number, channel)| output(&recording, number, channel));
        let found = |number| LastInput::Found(input(&recording, number));
        let inputs = last_inputs(&recording, &replies, Reach::VIEW).unwrap();
        assert_eq!(inputs, [found(20), found(3), LastInput::Absent, found(18)]);
    }

    #[test]
    fn every_earlier_message_of_the_channel_is_a_candidate_unless_the_search_is_cut_short() {
        let channel_of = |index: u32| if index == 1 { 1 } else { index % 2 * 2 };
        let recording = echo((0..300_000).map(|index| (channel_of(index), "x".to_owned())));
        let find = |channel, reach| {
            request_of(&recording, output(&recording, 299_999, channel), reach).unwrap()
        };
        let last = input(&recording, 299_999);
        let since = |first, count| Request::Several {
            first: input(&recording, first),
            last,
            count,
            may_have_expired: false,
        };
        assert_eq!(find(1, Reach::VIEW), Request::One(input(&recording, 1)));
        assert_eq!(find(2, Reach::VIEW), since(3, 149_999));
        assert_eq!(find(9, Reach::VIEW), since(0, 300_000));
        assert_eq!(find(1, Reach(0)), Request::CutShort { last: None });
        assert_eq!(find(2, Reach(0)), Request::CutShort { last: Some(last) });
    }
}
