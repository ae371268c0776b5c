//! Finding the requests that came while an earlier one was still owed its reply.
//!
//! Only the protocol says where a reply ends, so this counts events. A request that has had no reply may be
//! one that gets none. So it counts as waiting only if its channel later has a reply too many.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use contrail_machine::{Channel, Event, InstructionCount};
use contrail_recording::Error;

/// On one channel. Older ones are taken to get no reply.
const WAITING_REQUESTS_MAX: usize = 1024;

pub(super) struct Overtaking(HashMap<Channel, Turns>);

#[derive(Default)]
struct Turns {
    waiting: VecDeque<InstructionCount>,
    last_reply: InstructionCount,
    /// Each is from a request to its reply, with another reply between them. They ascend.
    waits: Vec<Range<InstructionCount>>,
}

impl Overtaking {
    /// Both ascend. Each of the `requests` is an event, and how many it has.
    pub(super) fn find(
        requests: impl Iterator<Item = Result<(Event, usize), Error>>,
        replies: impl Iterator<Item = Result<Event, Error>>,
    ) -> Result<Overtaking, Error> {
        let (mut channels, mut requests) = (HashMap::<_, Turns>::new(), requests.peekable());
        for reply in replies {
            let Event { channel, instruction: now, .. } = reply?;
            while let Some(request) =
                requests.next_if(|it| !matches!(it, Ok((it, _)) if it.instruction >= now))
            {
                let (Event { channel, instruction, .. }, count) = request?;
                let waiting = &mut channels.entry(channel).or_default().waiting;
                waiting.extend(std::iter::repeat_n(instruction, count.min(WAITING_REQUESTS_MAX)));
                waiting.drain(..waiting.len().saturating_sub(WAITING_REQUESTS_MAX));
            }
            let Some(turns) = channels.get_mut(&channel) else { continue };
            if let Some(asked) = turns.waiting.pop_back().filter(|&it| it < turns.last_reply) {
                while turns.waits.pop_if(|wait| wait.start >= asked).is_some() {}
                turns.waits.push(asked..now);
            }
            turns.last_reply = now;
            if turns.waiting.is_empty() && turns.waits.is_empty() {
                channels.remove(&channel);
            }
        }
        Ok(Overtaking(channels))
    }

    pub(super) fn has(&self, request: &Event) -> bool {
        let waits = self.0.get(&request.channel).map_or(&[][..], |turns| &turns.waits);
        let earlier = &waits[..waits.partition_point(|wait| wait.start < request.instruction)];
        earlier.last().is_some_and(|wait| request.instruction < wait.end)
    }
}
