//! Finding the line on the control channel that announces a channel.
//!
//! Reading those lines takes the bytes of all events around them, so the run is read a window at a
//! time, the likeliest first: that of the event, the run's first, and then the one in which the
//! recorder's count of connections passed the channel's number. Only the order is a guess.

use std::{collections::VecDeque, net::SocketAddr};

use contrail_machine::{Channel, Event};
use contrail_query::{Grain, Range, RunSet};
use rustc_hash::FxHashMap;

use super::{
    ARGUMENTS_CHANNEL, CONTROL_CHANNEL, ChannelInfo, Connection, FIRST_WRITTEN_FILE_CHANNEL,
    Opening,
};
use crate::{Error, EventBytes, Outline, Recording, Side};

/// The recorder splits longer messages.
const LONGEST_MESSAGE: u32 = 16 << 10;
const WINDOW_EVENTS: u64 = 1 << 14;
/// The announcements of so many windows are kept, since neighbouring events mostly need the same.
const WINDOWS_KEPT: usize = 3;
const KEPT_BYTES_PER_WINDOW_MAX: usize = 4 << 20;
/// A window whose channels make more runs is remembered by its lowest and its highest.
const RUNS_PER_WINDOW_MAX: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Announcement {
    channel: Channel,
    /// A traffic file may open a connection without giving its ends.
    pub(super) info: Option<ChannelInfo>,
    is_dialled: bool,
    is_from_outside: bool,
    event: Event,
}

/// Those of one side of a run.
#[derive(Debug)]
pub(super) struct Announcements {
    recording: Recording,
    side: Side,
    bytes: EventBytes,
    blocks: Vec<Block>,
    /// By window, for those whose blocks have been decoded.
    outlines: FxHashMap<usize, WindowOutline>,
    /// By window, for those that have been read: runs that hold every channel that it announces.
    announced: FxHashMap<usize, Vec<Range>>,
    /// Of the windows that were read last.
    kept: VecDeque<FxHashMap<Channel, Announcement>>,
}

/// A block of the index. Its events are cut into windows, which are numbered through the run.
#[derive(Clone, Copy, Debug)]
struct Block {
    numbers: Range,
    first_instruction: u64,
    first_window: usize,
    may_have_notices: bool,
}

#[derive(Clone, Copy, Debug)]
struct WindowOutline {
    first_instruction: u64,
    /// Among the channels of its events.
    highest_connection: Option<Channel>,
    has_notices: bool,
}

/// What an event of the control channel announces.
pub(super) fn announced_in(
    side: Side,
    event: Event,
    bytes: &mut EventBytes,
) -> Result<Vec<Announcement>, Error> {
    let bytes = if event.len <= LONGEST_MESSAGE { bytes.of(&event)? } else { &[] };
    let announcement = |line: &str| {
        let (channel, info) = parse(line, side)?;
        let is_from_outside = line.starts_with("open ") && line.ends_with(" outside");
        let is_dialled = line.starts_with("connected ");
        Some(Announcement { channel, info, is_dialled, is_from_outside, event })
    };
    Ok(String::from_utf8_lossy(bytes).split('\n').filter_map(announcement).collect())
}

impl Announcement {
    pub(super) fn connection(&self) -> Option<Connection> {
        let Some(ChannelInfo::Connection { peer, local, dialled }) = self.info else { return None };
        let Announcement { channel, is_from_outside, event: opening, .. } = *self;
        let connection = Connection { channel, peer, local, dialled, is_from_outside, opening };
        (channel < ARGUMENTS_CHANNEL).then_some(connection)
    }

    pub(super) fn opening(&self) -> Option<Opening> {
        let is_file = matches!(self.info, Some(ChannelInfo::File { .. }));
        (!is_file).then_some(Opening { dialled: self.is_dialled, event: self.event })
    }

    /// What its entry in a table takes.
    pub(super) fn memory_bytes(announcement: Option<&Announcement>) -> usize {
        match announcement.and_then(|found| found.info.as_ref()) {
            Some(ChannelInfo::File { path, .. }) => size_of::<Announcement>() + path.len(),
            _ => size_of::<Announcement>(),
        }
    }
}

impl Announcements {
    pub(super) fn new(recording: &Recording, side: Side) -> Announcements {
        let mut first_window = 0;
        let block = |outline: Outline| {
            let may_have_notices = outline.may_hold(Range::only(CONTROL_CHANNEL.0.into()));
            let Outline { numbers, instructions, .. } = outline;
            let block = Block {
                numbers,
                first_instruction: instructions.first,
                first_window,
                may_have_notices,
            };
            first_window = block.window_of(numbers.last) + 1;
            block
        };
        Announcements {
            recording: recording.clone(),
            side,
            bytes: recording.event_bytes(side),
            blocks: recording.outlines(side).map(block).collect(),
            outlines: FxHashMap::default(),
            announced: FxHashMap::default(),
            kept: VecDeque::new(),
        }
    }

    /// The announcement of the event's channel.
    pub(super) fn find(&mut self, event: &Event) -> Result<Option<Announcement>, Error> {
        let channel = event.channel;
        if let Some(found) = self.kept.iter().find_map(|window| window.get(&channel)) {
            return Ok(Some(found.clone()));
        }
        let Some(last) = self.window_at(event)? else { return Ok(None) };
        let nearby = [last, last.saturating_sub(1), 0];
        if let Some(found) = self.find_among(nearby, channel)? {
            return Ok(Some(found));
        }
        let guess = self.first_window_beyond(channel, last)?;
        self.find_among((0..=guess).rev().chain(guess + 1..last), channel)
    }

    fn find_among(
        &mut self,
        places: impl IntoIterator<Item = usize>,
        channel: Channel,
    ) -> Result<Option<Announcement>, Error> {
        let has_channel = |runs: &Vec<Range>| runs.iter().any(|run| run.contains(channel.0.into()));
        for place in places {
            if self.announced.get(&place).is_none_or(has_channel)
                && let Some(found) = self.read(place, channel)?
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The last window that begins no later than the event, which may be of the other side.
    fn window_at(&mut self, event: &Event) -> Result<Option<usize>, Error> {
        let moment = event.instruction.0;
        let earlier =
            &self.blocks[..self.blocks.partition_point(|it| it.first_instruction <= moment)];
        let Some(&block) = earlier.last() else { return Ok(None) };
        for place in (block.first_window..=block.window_of(block.numbers.last)).rev() {
            if self.outline(place)?.first_instruction <= moment {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Up to `last`, the first window in which a connection with so high a number was in use.
    fn first_window_beyond(&mut self, channel: Channel, last: usize) -> Result<usize, Error> {
        let (mut low, mut high) = (0, last);
        while low < high && channel < ARGUMENTS_CHANNEL {
            let middle = low.midpoint(high);
            match self.outline(middle)?.highest_connection >= Some(channel) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        Ok(high)
    }

    fn outline(&mut self, place: usize) -> Result<WindowOutline, Error> {
        if !self.outlines.contains_key(&place) {
            let block = self.block_of(place);
            for event in self.recording.events_among(self.side, Grain::Event, &[block.numbers]) {
                let Event { number, channel, instruction, .. } = event?;
                let first = WindowOutline {
                    first_instruction: instruction.0,
                    highest_connection: None,
                    has_notices: false,
                };
                let outline = self.outlines.entry(block.window_of(number.0)).or_insert(first);
                outline.has_notices |= channel == CONTROL_CHANNEL;
                if channel < ARGUMENTS_CHANNEL {
                    outline.highest_connection = outline.highest_connection.max(Some(channel));
                }
            }
        }
        Ok(self.outlines[&place])
    }

    fn block_of(&self, window: usize) -> Block {
        self.blocks[self.blocks.partition_point(|block| block.first_window <= window) - 1]
    }

    fn read(&mut self, place: usize, wanted: Channel) -> Result<Option<Announcement>, Error> {
        if !self.block_of(place).may_have_notices || !self.outline(place)?.has_notices {
            return Ok(None);
        }
        let (mut kept, mut kept_bytes, mut channels) = (FxHashMap::default(), 0, RunSet::default());
        let numbers = self.block_of(place).numbers_in(place);
        for event in self.recording.events_among(self.side, Grain::Event, &[numbers]) {
            let event = event?;
            if event.channel != CONTROL_CHANNEL {
                continue;
            }
            for announcement in announced_in(self.side, event, &mut self.bytes)? {
                channels.add(&[Range::only(announcement.channel.0.into())]);
                if channels.runs_held() > WINDOW_EVENTS as usize {
                    let runs = few_runs(std::mem::take(&mut channels));
                    channels.add(&runs);
                }
                if kept_bytes < KEPT_BYTES_PER_WINDOW_MAX || announcement.channel == wanted {
                    kept_bytes += Announcement::memory_bytes(Some(&announcement));
                    kept.entry(announcement.channel).or_insert(announcement);
                }
            }
        }
        self.announced.insert(place, few_runs(channels));
        let found = kept.get(&wanted).cloned();
        if !kept.is_empty() {
            self.kept.truncate(WINDOWS_KEPT - 1);
            self.kept.push_front(kept);
        }
        Ok(found)
    }
}

impl Block {
    fn window_of(&self, number: u64) -> usize {
        self.first_window + ((number - self.numbers.first) / WINDOW_EVENTS) as usize
    }

    fn numbers_in(&self, window: usize) -> Range {
        let first = self.numbers.first + (window - self.first_window) as u64 * WINDOW_EVENTS;
        Range { first, last: self.numbers.last.min(first + (WINDOW_EVENTS - 1)) }
    }
}

fn few_runs(channels: RunSet) -> Vec<Range> {
    let runs = channels.into_runs();
    match runs[..] {
        [lowest, .., highest] if runs.len() > RUNS_PER_WINDOW_MAX => {
            vec![Range { last: highest.last, ..lowest }]
        }
        _ => runs,
    }
}

fn parse(line: &str, side: Side) -> Option<(Channel, Option<ChannelInfo>)> {
    let (verb, rest) = line.split_once(' ')?;
    let (channel, rest) = rest.split_once(' ').unwrap_or((rest, ""));
    let channel = Channel(channel.parse().ok()?);
    let file = |path: &str| Some(ChannelInfo::File { path: path.into(), line: None });
    let info = match (side, verb) {
        (Side::Outputs, "write") if channel >= FIRST_WRITTEN_FILE_CHANNEL => file(rest),
        (Side::Inputs, "file") => file(rest.splitn(3, ' ').nth(2)?),
        (Side::Inputs, "open" | "connected") => {
            let mut words = rest.split(' ');
            let mut end =
                || Some(SocketAddr::new(words.next()?.parse().ok()?, words.next()?.parse().ok()?));
            let dialled = verb == "connected";
            end().zip(end()).map(|(peer, local)| ChannelInfo::Connection { peer, local, dialled })
        }
        _ => return None,
    };
    Some((channel, info))
}
