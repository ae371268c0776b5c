//! Plays the recorder for a guest of the kit that has strayed: see `guests/kit/PROTOCOL.md`.
//!
//! A recorded message may answer something that the new guest has yet to send. So a message is handed
//! over only once the guest waits, and has thus done all that it can. A guest that only polls gets it
//! if the recorded one did too, and once it has sent what that had.
//!
//! This follows the requests of both guests from the start, since either may stray at any call.

use std::collections::BTreeMap;

use contrail_machine::{Channel, Time};
use rustc_hash::FxHashMap;

use crate::script::{channel_in, control_line};

#[derive(Default)]
pub(crate) struct StandIn {
    pub(crate) recorded: Requests,
    pub(crate) new: Requests,
    connections: BTreeMap<Channel, Window>,
    /// Those on which the new guest has used up its room.
    full: Vec<Channel>,
    /// The standard streams that it was told are full.
    pub(crate) full_prints: Vec<Channel>,
}

/// What one guest has asked for, and has not yet had.
#[derive(Default)]
pub(crate) struct Requests {
    /// Its next `recv` is not to wait.
    pub(crate) is_polling: bool,
    /// How many polls have found nothing since the last message.
    pub(crate) empty_polls: u64,
    /// How many of the next messages were announced by `ready`.
    pub(crate) batch: u64,
    /// A change to a file, and how many bytes it writes.
    pub(crate) change: Option<(String, usize)>,
    /// The peers that it is dialling, by their tickets.
    dials: BTreeMap<u64, String>,
    /// By its own clock.
    alarm: Option<Time>,
}

struct Window {
    unacknowledged: u64,
    room: u64,
}

/// A guest that sends less than the recorded one did, and never waits, gets its message after so many
/// further polls.
const POLLS_WHILE_BEHIND_MAX: u64 = 64;
/// A guest that has yet to send a reply is woken first, if its alarm is at most this much later than the next message.
const DELAY_NANOSECONDS_MAX: u64 = 1_000_000_000;
/// The kit's kernel does not tell alarms apart that are nearer than this.
const ALARM_SLACK_NANOSECONDS: u64 = 1_000_000;

pub(crate) fn is_answer_to_change(verb: &str) -> bool {
    matches!(verb, "done" | "error")
}

/// A slow reader of the recorded guest's prints does not hold up one that has strayed.
pub(crate) fn says_full(verb: &str, rest: &str) -> bool {
    is_answer_to_change(verb) && rest.ends_with(" full")
}

impl Requests {
    pub(crate) fn asks_about_slice(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.0 == "slice")
    }

    pub(crate) fn note_output(&mut self, channel: Channel, bytes: &[u8]) {
        if let Some((_, written)) = &mut self.change {
            *written = bytes.len();
            return;
        }
        match control_line(channel, bytes) {
            ("wait", _) => self.is_polling = true,
            ("alarm", time) => self.alarm = time.parse().ok().map(Time),
            ("change", rest) => self.change = Some((rest.into(), 0)),
            ("connect", rest) => {
                if let [ticket, address, port, ..] = Vec::from_iter(rest.split(' '))[..]
                    && let Ok(ticket) = ticket.parse()
                {
                    self.dials.insert(ticket, format!("{address} {port}"));
                }
            }
            _ => {}
        }
    }

    pub(crate) fn note_message(&mut self, channel: Channel, bytes: &[u8]) {
        let (verb, rest) = control_line(channel, bytes);
        self.change = None;
        if is_answer_to_change(verb) {
            return;
        }
        self.batch = self.batch.saturating_sub(1);
        match verb {
            // The poll is for the whole batch.
            "ready" => return self.batch = rest.parse().unwrap_or(0),
            "timer" => self.empty_polls += 1,
            _ => self.empty_polls = 0,
        }
        self.is_polling = false;
        self.alarm.take_if(|_| verb == "alarm");
        if let Some(ticket) = ticket_in(verb, rest) {
            self.dials.remove(&ticket);
        }
    }
}

/// Which word of a notice's rest is the ticket of the dial that it answers.
fn place_of_ticket(verb: &str) -> Option<usize> {
    match verb {
        "connected" => Some(5),
        "failed" => Some(0),
        _ => None,
    }
}

fn ticket_in(verb: &str, rest: &str) -> Option<u64> {
    rest.split(' ').nth(place_of_ticket(verb)?)?.parse().ok()
}

impl StandIn {
    pub(crate) fn note_new_output(&mut self, channel: Channel, bytes: &[u8]) {
        self.new.note_output(channel, bytes);
        if let ("close", rest) = control_line(channel, bytes)
            && let Some(closed) = channel_in(rest)
        {
            self.connections.remove(&closed);
        }
        if let Some(window) = self.connections.get_mut(&channel) {
            window.unacknowledged += bytes.len() as u64;
            if window.unacknowledged >= window.room && !self.full.contains(&channel) {
                self.full.push(channel);
            }
        }
    }

    pub(crate) fn note_new_message(&mut self, channel: Channel, bytes: &[u8]) {
        let (verb, rest) = control_line(channel, bytes);
        let change = self.new.change.as_ref().filter(|_| says_full(verb, rest));
        self.full_prints.extend(change.and_then(|it| channel_in(it.0.strip_prefix("print ")?)));
        self.new.note_message(channel, bytes);
        let number = |place| rest.split(' ').nth(place).and_then(|word| word.parse::<u64>().ok());
        match (verb, channel_in(rest)) {
            ("open" | "connected", Some(channel)) => {
                let room = number(6).unwrap_or(u64::MAX);
                self.connections.insert(channel, Window { unacknowledged: 0, room });
            }
            ("room", Some(channel)) => self.full_prints.retain(|&full| full != channel),
            ("sent", Some(channel)) if let Some(window) = self.connections.get_mut(&channel) => {
                window.unacknowledged =
                    window.unacknowledged.saturating_sub(number(1).unwrap_or(0));
                window.room = number(2).unwrap_or(window.room);
                self.full.retain(|&full| full != channel || window.unacknowledged >= window.room);
            }
            _ => {}
        }
    }

    /// Whether the next recorded message answers the new guest's poll.
    pub(crate) fn answers_poll(&self, owes_reply: bool) -> bool {
        let (recorded, new) = (&self.recorded, &self.new);
        let patience = if self.is_behind(owes_reply) { POLLS_WHILE_BEHIND_MAX } else { 0 };
        recorded.is_polling && new.empty_polls >= recorded.empty_polls + patience
    }

    fn is_behind(&self, owes_reply: bool) -> bool {
        owes_reply || self.new.dials.len() < self.recorded.dials.len()
    }

    /// Makes room on a connection on which the new guest has sent more than the recorded one.
    pub(crate) fn acknowledge(&mut self) -> Option<String> {
        let full = std::iter::from_fn(|| self.full.pop());
        let (channel, Window { unacknowledged, room }) =
            full.filter_map(|channel| Some((channel, self.connections.get(&channel)?))).next()?;
        (*unacknowledged > 0).then(|| format!("sent {channel} {unacknowledged} {room}\n"))
    }

    /// The new guest's alarm, if it rings before the next recorded message, which comes at that `reading`.
    pub(crate) fn earlier_alarm(
        &self,
        reading: Time,
        is_alarm: bool,
        owes_reply: bool,
    ) -> Option<Time> {
        let latest = match self.recorded.alarm.filter(|_| is_alarm) {
            // The recorded one serves for an alarm at about its time, and has its readings.
            Some(recorded) => recorded.0.min(reading.0).saturating_sub(ALARM_SLACK_NANOSECONDS),
            None => reading.0,
        };
        let delay = if self.is_behind(owes_reply) { DELAY_NANOSECONDS_MAX } else { 0 };
        self.new.alarm.filter(|alarm| alarm.0 <= latest.saturating_add(delay))
    }

    /// The ticket and the peer of a dial that the recorded guest has not made, though it waits.
    pub(crate) fn unrecorded_dial(&self) -> Option<(u64, String)> {
        let mut spare = FxHashMap::<&str, i64>::default();
        self.recorded.dials.values().for_each(|peer| *spare.entry(peer).or_default() += 1);
        let (&ticket, peer) = self.new.dials.iter().find(|(_, peer)| {
            let left = spare.entry(peer).or_default();
            *left -= 1;
            *left < 0
        })?;
        Some((ticket, peer.clone()))
    }

    /// Fits a recorded message to what the new guest has asked for. It is emptied if it answers
    /// nothing. The recorded guest's requests must not yet have noted it.
    pub(crate) fn translate(&self, channel: Channel, bytes: &mut Vec<u8>) {
        let (verb, rest) = control_line(channel, bytes);
        let with_word = |place: usize, word: u64| {
            let (word, mut words) = (word.to_string(), Vec::from_iter(rest.split(' ')));
            *words.get_mut(place)? = &word;
            Some(format!("{verb} {}\n", words.join(" ")))
        };
        let fitted = match (verb, place_of_ticket(verb)) {
            ("sent", _) => channel_in(rest).and_then(|channel| {
                let recorded: u64 = rest.split(' ').nth(1)?.parse().ok()?;
                with_word(1, recorded.min(self.connections.get(&channel)?.unacknowledged))
            }),
            (_, Some(place)) => ticket_in(verb, rest).and_then(|ticket| {
                let peer = self.recorded.dials.get(&ticket)?;
                // Several dials of one peer are told apart by their order.
                let rank = self.recorded.dials.range(..ticket).filter(|it| it.1 == peer).count();
                let same = self.new.dials.iter().filter(|dial| dial.1 == peer);
                with_word(place, *same.take(rank + 1).last()?.0)
            }),
            _ if is_answer_to_change(verb) => None,
            _ => return,
        };
        *bytes = fitted.unwrap_or_default().into();
    }
}
