//! The messages that wait for the guest.

use std::{collections::VecDeque, ops::Range};

use contrail_machine::Channel;
use contrail_recording::CONTROL_CHANNEL;

use crate::control::{Notice, Version};

/// A guest that reads this much at a time gets each message whole.
pub(crate) const LONGEST_MESSAGE: usize = 16 << 10;
/// A smaller batch is not announced, since the notice would cost more events than it saves.
const LEAST_ANNOUNCED_BATCH: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    pub(crate) version: Version,
    messages: VecDeque<(Channel, Range<usize>)>,
    bytes: Vec<u8>,
}

impl Inbox {
    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub(crate) fn push(&mut self, channel: Channel, bytes: &[u8]) {
        if self.is_empty() {
            self.bytes.clear();
        }
        for message in bytes.chunks(LONGEST_MESSAGE) {
            self.messages.push_back((channel, self.bytes.len()..self.bytes.len() + message.len()));
            self.bytes.extend_from_slice(message);
        }
    }

    /// Only a guest that has asked for notices gets any.
    pub(crate) fn notify(&mut self, notice: Notice) {
        if self.version > Version::None {
            self.push(CONTROL_CHANNEL, format!("{notice}\n").as_bytes());
        }
    }

    /// Tells the guest that the waiting messages came together, so that it can take in all of them.
    pub(crate) fn announce_batch(&mut self) {
        if self.version == Version::Four && self.messages.len() >= LEAST_ANNOUNCED_BATCH {
            self.notify_first(Notice::Ready(self.messages.len()));
        }
    }

    /// Puts a notice ahead of the waiting messages.
    pub(crate) fn notify_first(&mut self, notice: Notice) {
        let waiting = self.messages.len();
        self.notify(notice);
        self.messages.rotate_left(waiting);
    }

    pub(crate) fn has_bytes_of(&self, channel: Channel) -> bool {
        self.channels().any(|each| each == channel)
    }

    pub(crate) fn channels(&self) -> impl Iterator<Item = Channel> {
        self.messages.iter().map(|message| message.0)
    }

    /// Up to `capacity` bytes of the oldest message.
    pub(crate) fn take(&mut self, capacity: usize) -> Option<(Channel, &[u8])> {
        let (channel, range) = self.messages.pop_front()?;
        let end = range.end.min(range.start + capacity);
        if end < range.end {
            self.messages.push_front((channel, end..range.end));
        }
        Some((channel, &self.bytes[range.start..end]))
    }
}
