//! How long the recorder waits for a peer that does not take the guest's bytes.
//!
//! While the guest has the connection open, that is for ever, as on Linux, unless the peer is a
//! bare guest's client that keeps others waiting. A peer that is given up gets a reset, and the user
//! a warning.

use std::time::{Duration, Instant};

use contrail_machine::Channel;

use super::Network;
use crate::{
    connection::{Connection, Origin, Output},
    control::{Notice, Version},
    inbox::Inbox,
};

/// How long a client may keep the others waiting.
const STALL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a connection that the guest has closed is kept for a peer that takes nothing. Linux
/// gives up on a closed socket a little sooner, when its probes have slowed to one in two minutes.
pub(super) const LINGER: Duration = Duration::from_secs(6 * 60);

impl Network {
    /// Whether the guest must wait before it sends more on this channel.
    pub(crate) fn is_full(&self, channel: Channel) -> bool {
        self.connections.get(&channel).is_some_and(Connection::is_full)
    }

    /// Waits up to `patience` for the peer of a full channel, while the whole guest is held up.
    pub(crate) fn await_peer(&mut self, channel: Channel, patience: Duration, inbox: &mut Inbox) {
        if inbox.version == Version::Four {
            self.await_events(patience);
            return self.flush();
        }
        self.accept_clients(inbox);
        let (others_wait, began) = (self.others_wait(channel, inbox.version), Instant::now());
        self.await_events(patience);
        self.flush();
        let is_slow_client = |it: &&mut Connection| it.origin == Origin::Accepted && it.is_full();
        let Some(client) = self.connections.get_mut(&channel).filter(is_slow_client) else {
            return;
        };
        if others_wait {
            // Any more time was lost by the recorder, and not by the client.
            client.stalled += began.elapsed().min(patience);
        }
        if client.stalled > STALL_PATIENCE {
            self.give_up(channel, "it read so slowly that other clients had to wait", inbox);
        } else if inbox.version == Version::None
            && client.is_stuck_for(STALL_PATIENCE)
            && client.has_input()
        {
            // Each side may be waiting for the other, and such a guest has no timeouts.
            self.give_up(channel, "it sent requests, and read no replies", inbox);
        }
    }

    fn others_wait(&self, slow: Channel, version: Version) -> bool {
        // A guest that is told of new clients may be the first to speak.
        let is_new = |channel| version > Version::None && channel >= self.first_unannounced;
        let mut others = self.connections.iter().filter(|&(&channel, _)| channel != slow);
        others.any(|(&channel, it)| {
            it.is_live_client() && (is_new(channel) || it.waits_for_the_guest())
        })
    }

    pub(crate) fn has_lingering(&self) -> bool {
        !self.lingering.is_empty()
    }

    /// Gives up each closed connection whose peer has taken nothing for `patience`.
    pub(crate) fn drop_lingering(&mut self, patience: Duration) {
        for channel in Vec::from_iter(self.lingering.iter().copied()) {
            if self.connections.get_mut(&channel).is_some_and(|it| it.is_stuck_for(patience)) {
                let reason = "it did not take the guest's last bytes in time";
                self.give_up(channel, reason, &mut Inbox::default());
            } else if self.connections.get(&channel).is_some_and(Connection::has_unsent) {
                self.end_output(channel, Output::Closed);
            } else if !self.connections.get(&channel).is_some_and(|it| it.awaits_tickets(patience))
            {
                self.connections.entry(channel).and_modify(Connection::give_up_tickets);
                self.end_output(channel, Output::Closed);
            }
        }
    }

    pub(crate) fn give_up(&mut self, channel: Channel, reason: &str, inbox: &mut Inbox) {
        let Some(Connection { peer, .. }) = self.connections.get(&channel) else { return };
        let warning = format!("the connection with {peer} (channel {channel}) was reset: {reason}");
        self.abort(channel);
        inbox.notify(Notice::Reset(channel));
        (self.warn)(&warning);
    }
}
