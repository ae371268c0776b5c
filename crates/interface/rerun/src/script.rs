//! The recorded events, as four tracks that a rerun can read at its own pace.

use contrail_machine::{CLOCK_CHANNEL, Channel, Event, InstructionCount, RANDOM_CHANNEL};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{CONTROL_CHANNEL, Error, EventBytes, Events, Recording, Side};

pub(crate) struct Script {
    pub(crate) messages: Track,
    pub(crate) readings: Track,
    pub(crate) randoms: Track,
    pub(crate) outputs: Track,
}

/// The events of one side on some channels.
pub(crate) struct Track {
    pub(crate) next: Option<Event>,
    /// When the last that was taken came.
    pub(crate) last: InstructionCount,
    rest: Events,
    bytes: EventBytes,
    /// The bytes of `next`, once they have been read. To read them twice could unpack a chunk twice.
    peeked: Vec<u8>,
    is_peeked: bool,
}

impl Script {
    pub(crate) fn new(recording: &Recording) -> Result<Script, Error> {
        Ok(Script {
            messages: Track::new(recording, Side::Inputs, [Channel(0), CONTROL_CHANNEL])?,
            readings: Track::new(recording, Side::Inputs, [CLOCK_CHANNEL; 2])?,
            randoms: Track::new(recording, Side::Inputs, [RANDOM_CHANNEL; 2])?,
            outputs: Track::new(recording, Side::Outputs, [Channel(0), Channel(u32::MAX)])?,
        })
    }

    /// The earliest event that no track has passed.
    pub(crate) fn next(&self) -> Option<(Side, Event)> {
        let inputs = [&self.messages, &self.readings, &self.randoms].map(|it| (Side::Inputs, it));
        let tracks = inputs.into_iter().chain([(Side::Outputs, &self.outputs)]);
        tracks
            .filter_map(|(side, track)| Some((side, track.next?)))
            .min_by_key(|it| it.1.instruction)
    }

    /// When the next message came. What lies before belongs to the last one.
    pub(crate) fn horizon(&self) -> InstructionCount {
        self.messages.next.map_or(InstructionCount(u64::MAX), |next| next.instruction)
    }
}

impl Track {
    pub(crate) fn new(
        recording: &Recording,
        side: Side,
        [first, last]: [Channel; 2],
    ) -> Result<Track, Error> {
        let channels = Range { first: first.0.into(), last: last.0.into() };
        let selector = Selector { terms: vec![Term { channels, ..Term::EVERYTHING }] };
        let mut rest = recording.events(side, &selector);
        Ok(Track {
            next: rest.next().transpose()?,
            last: InstructionCount(0),
            rest,
            bytes: recording.event_bytes(side),
            peeked: Vec::new(),
            is_peeked: false,
        })
    }

    pub(crate) fn has_next_before(&self, horizon: InstructionCount) -> bool {
        self.next.is_some_and(|next| next.instruction < horizon)
    }

    /// The bytes of the next event, or none at the end.
    pub(crate) fn peek(&mut self) -> Result<&[u8], Error> {
        if !self.is_peeked {
            self.peeked.clear();
            self.peeked.extend(self.next.map_or(Ok(&[][..]), |next| self.bytes.of(&next))?);
            self.is_peeked = true;
        }
        Ok(&self.peeked)
    }

    pub(crate) fn take(&mut self) -> Result<Option<(Event, &[u8])>, Error> {
        self.take_before(InstructionCount(u64::MAX))
    }

    pub(crate) fn take_before(
        &mut self,
        horizon: InstructionCount,
    ) -> Result<Option<(Event, &[u8])>, Error> {
        let Some(event) = self.next.filter(|next| next.instruction < horizon) else {
            return Ok(None);
        };
        (self.last, self.next) = (event.instruction, self.rest.next().transpose()?);
        let is_peeked = std::mem::take(&mut self.is_peeked);
        Ok(Some((event, if is_peeked { &self.peeked } else { self.bytes.of(&event)? })))
    }
}

/// A message on the control channel as its first word and the rest, or two empty words for any other.
/// The kit and the recorder send one line at a time, but for the greeting and the setup.
pub(crate) fn control_line(channel: Channel, bytes: &[u8]) -> (&str, &str) {
    let text = if channel == CONTROL_CHANNEL { str::from_utf8(bytes).unwrap_or("") } else { "" };
    let line = text.strip_suffix('\n').unwrap_or(text);
    line.split_once([' ', '\n']).unwrap_or((line, ""))
}

/// The channel that a line is about, if the first word of its `rest` is one.
pub(crate) fn channel_in(rest: &str) -> Option<Channel> {
    rest.split(' ').next()?.parse().ok().map(Channel)
}
