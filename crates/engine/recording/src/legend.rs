//! What the channels of a live run stand for: arguments, files, and connections with their two ends.
//!
//! The run's own events say so, on the control channel, so no replay is needed.
//! `guests/kit/PROTOCOL.md` defines them.

mod announcements;
mod connections;

use std::{collections::HashMap, net::SocketAddr};

use contrail_machine::{Channel, Event, RANDOM_CHANNEL};
use contrail_query::{Range, Selector, Term};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::announcements::{Announcement, Announcements};
pub use self::connections::{Addresses, OwnAddresses};
use crate::{Error, Recording, Side};

/// The highest channel that traffic may use.
pub const CONTROL_CHANNEL: Channel = Channel(RANDOM_CHANNEL.0 - 1);
/// Connections have the channels below this one.
pub const ARGUMENTS_CHANNEL: Channel = Channel(4_000_000_000);
pub const ENVIRONMENT_CHANNEL: Channel = Channel(4_000_000_001);
pub const FIRST_FILE_CHANNEL: Channel = Channel(4_000_000_002);
pub const FIRST_WRITTEN_FILE_CHANNEL: Channel = Channel(4_100_000_000);
/// Each line of a shorter text file is an input of its own.
pub const LONGEST_FILE_BY_LINES: usize = 1 << 20;

/// What was learnt of channels is forgotten once it takes about this much.
const REMEMBERED_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum ChannelInfo {
    Argument,
    Environment,
    /// `line` counts from 1. It is given if the event lies within one line that the guest read.
    File {
        path: String,
        line: Option<u64>,
    },
    /// Both addresses are the real ones. The guest either dialled `peer`, or accepted it.
    Connection {
        #[schema(value_type = String)]
        peer: SocketAddr,
        #[schema(value_type = String)]
        local: SocketAddr,
        dialled: bool,
    },
}

/// A TCP connection whose two ends the recorder has noted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    pub channel: Channel,
    pub peer: SocketAddr,
    pub local: SocketAddr,
    pub dialled: bool,
    /// The recorder was told that all clients of its listener are outside what is recorded.
    pub is_from_outside: bool,
    /// The input that announced it.
    pub opening: Event,
}

/// The start of a connection. It is known even if a traffic file has left out the addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Whether the guest dialled the connection. Otherwise it accepted a client.
    pub dialled: bool,
    /// The input that announced it.
    pub event: Event,
}

/// Finds what the channels of events stand for, and remembers what it has read for the next.
#[derive(Debug)]
pub struct Legend {
    recording: Recording,
    /// Whether the guest speaks the control protocol, once that is known.
    speaks_protocol: Option<bool>,
    /// The channels that were asked about.
    channels: HashMap<Channel, Option<Announcement>>,
    remembered_bytes: usize,
    by_side: HashMap<Side, Announcements>,
    /// The file that was last asked about, and the line of each of its inputs, by their numbers.
    lines: Option<(Channel, HashMap<u64, u64>)>,
}

impl Connection {
    /// The port on which one of the two ends listens.
    pub fn port(&self) -> u16 {
        if self.dialled { self.peer.port() } else { self.local.port() }
    }
}

impl Legend {
    /// It finds every channel that the run announces, however much of the run that takes.
    pub fn new(recording: &Recording) -> Legend {
        Legend {
            recording: recording.clone(),
            speaks_protocol: None,
            channels: HashMap::new(),
            remembered_bytes: 0,
            by_side: HashMap::new(),
            lines: None,
        }
    }

    pub fn describe(&mut self, side: Side, event: &Event) -> Result<Option<ChannelInfo>, Error> {
        let mut info = match event.channel {
            ARGUMENTS_CHANNEL => self.speaks_protocol()?.then_some(ChannelInfo::Argument),
            ENVIRONMENT_CHANNEL => self.speaks_protocol()?.then_some(ChannelInfo::Environment),
            _ => self.announcement(side, event)?.and_then(|found| found.info.clone()),
        };
        if let (Side::Inputs, Some(ChannelInfo::File { line, .. })) = (side, &mut info) {
            *line = self.line_of(event)?;
        }
        Ok(info)
    }

    /// The connection that carried the event, if it came or went on one whose ends are known.
    pub fn connection(&mut self, side: Side, event: &Event) -> Result<Option<Connection>, Error> {
        if event.channel >= ARGUMENTS_CHANNEL {
            return Ok(None);
        }
        Ok(self.announcement(side, event)?.and_then(Announcement::connection))
    }

    /// The start of the connection that carried the event, unless that start has expired.
    pub fn opening(&mut self, side: Side, event: &Event) -> Result<Option<Opening>, Error> {
        if event.channel >= ARGUMENTS_CHANNEL {
            return Ok(None);
        }
        Ok(self.announcement(side, event)?.and_then(Announcement::opening))
    }

    /// Whether the run announces its connections at all.
    pub fn speaks_protocol(&mut self) -> Result<bool, Error> {
        // The greeting is the run's first output. If that has expired, a quiet run's kept part may have
        // no notice either, but the program still holds the greeting's text.
        if self.speaks_protocol.is_none() && self.recording.start().outputs > 0 {
            let control = Range::only(CONTROL_CHANNEL.0.into());
            let mut inputs = self.recording.outlines(Side::Inputs);
            let has_notices = inputs.any(|block| block.may_hold(control));
            self.speaks_protocol = Some(has_notices || holds_a_greeting(self.recording.elf()));
        } else if self.speaks_protocol.is_none() {
            let first = Range::only(0);
            let first = on_channel(&self.recording, Side::Outputs, CONTROL_CHANNEL, first).next();
            self.speaks_protocol = Some(first.transpose()?.is_some());
        }
        Ok(self.speaks_protocol == Some(true))
    }

    /// Whether the run is known to announce no connection. That takes its first output.
    pub fn has_no_connections(&mut self) -> Result<bool, Error> {
        Ok(self.recording.start().outputs == 0 && !self.speaks_protocol()?)
    }

    fn announcement(&mut self, side: Side, event: &Event) -> Result<Option<&Announcement>, Error> {
        let is_standard_stream = event.channel.0 <= 2;
        if is_standard_stream || event.channel >= CONTROL_CHANNEL || !self.speaks_protocol()? {
            return Ok(None);
        }
        if !self.channels.contains_key(&event.channel) {
            // The guest announces the files that it writes, and the recorder all else.
            let side = if event.channel < FIRST_FILE_CHANNEL { Side::Inputs } else { side };
            let announcements = (self.by_side.entry(side))
                .or_insert_with(|| Announcements::new(&self.recording, side));
            let found = announcements.find(event)?;
            if self.remembered_bytes > REMEMBERED_BYTES_MAX {
                (self.channels, self.remembered_bytes) = Default::default();
            }
            self.remembered_bytes += Announcement::memory_bytes(found.as_ref());
            self.channels.insert(event.channel, found);
        }
        Ok(self.channels[&event.channel].as_ref())
    }

    /// A file's lines are consecutive inputs, and each has at least one byte.
    fn line_of(&mut self, event: &Event) -> Result<Option<u64>, Error> {
        if self.lines.as_ref().is_none_or(|(channel, _)| *channel != event.channel) {
            let (number, reach) = (event.number.0, LONGEST_FILE_BY_LINES as u64);
            let numbers =
                Range { first: number.saturating_sub(reach), last: number.saturating_add(reach) };
            let (mut reader, mut lines) =
                (self.recording.event_bytes(Side::Inputs), HashMap::new());
            let (mut line, mut length) = (1, 0);
            for input in on_channel(&self.recording, Side::Inputs, event.channel, numbers) {
                let input = input?;
                length += input.len as usize;
                let is_short = length < LONGEST_FILE_BY_LINES;
                let bytes = if is_short { reader.of(&input)? } else { &[] };
                let body = bytes.strip_suffix(b"\n");
                if !is_short || body.unwrap_or(bytes).iter().any(|byte| b"\n\0".contains(byte)) {
                    lines.clear();
                    break;
                }
                lines.insert(input.number.0, line);
                line += u64::from(body.is_some());
            }
            self.lines = Some((event.channel, lines));
        }
        Ok(self.lines.as_ref().and_then(|(_, lines)| lines.get(&event.number.0).copied()))
    }
}

fn holds_a_greeting(elf: &[u8]) -> bool {
    const START: &[u8] = b"start ";
    memchr::memmem::find_iter(elf, START)
        .any(|offset| matches!(elf[offset + START.len()..], [b'1'..=b'9', b'\n', ..]))
}

fn on_channel(recording: &Recording, side: Side, channel: Channel, events: Range) -> crate::Events {
    let term = Term { events, channels: Range::only(channel.0.into()), ..Term::EVERYTHING };
    recording.events(side, &Selector { terms: vec![term] })
}
