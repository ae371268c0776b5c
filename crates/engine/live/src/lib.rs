//! Live traffic for the recorder. Each TCP connection is a channel, and the clock and the random
//! bytes are real.
//!
//! The guest's own thread serves every socket, and reads more only once the guest has taken all that
//! was read. So a fast sender is held back by TCP. Replies that a slow client has not taken wait here.
//! A peer's reset is never passed on as a clean end, and no wait for a peer keeps the recorder from
//! saving or from stopping.
//!
//! A guest that asks on the control channel also learns of connections, and gets timeouts, arguments,
//! files and outgoing connections. Any other guest sees only its clients' bytes.

mod clock;
mod connection;
mod control;
mod exit_timer;
mod files;
mod guest_end;
mod inbox;
mod network;
mod old_kit;
mod ports;
mod standard_input;
mod standard_output;
mod surroundings;
mod tls;
mod writable;

use std::{
    collections::{HashSet, VecDeque},
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use contrail_machine::{Channel, Cpu, End, Received, Time};
use contrail_recording::{CONTROL_CHANNEL, Traffic, TrafficError};
use rand::RngCore;
use tokio_util::sync::CancellationToken;

use crate::{
    clock::Clock,
    connection::{Connection, Output},
    control::{Notice, Request, Version},
    exit_timer::ExitTimer,
    guest_end::EndListener,
    inbox::Inbox,
    network::Network,
    standard_input::StandardInput,
    standard_output::StandardOutput,
    writable::{Change, Writable},
};
pub use crate::{
    files::{FileError, HostFiles},
    guest_end::{Crash, GuestEnd},
    old_kit::is_from_an_old_kit,
    surroundings::{Destination, Listener, Surroundings},
    tls::{TlsClient, TlsServer},
};

/// Dropping it closes the listeners and every connection.
#[derive(Debug)]
pub struct Bridge {
    surroundings: Surroundings,
    network: Network,
    /// `None` once it has ended.
    standard_input: Option<StandardInput>,
    standard_output: StandardOutput,
    inbox: Inbox,
    /// When the next `recv` times out.
    deadline: Option<Instant>,
    alarm: Option<Time>,
    clock: Clock,
    /// The end of the standard output and error, if nobody sees those.
    last_output: VecDeque<u8>,
    warn: fn(&str),
    warnings: HashSet<String>,
    stop: CancellationToken,
    /// It starts when the stop is noticed.
    exit_timer: Option<ExitTimer>,
    phase: Phase,
    end_listener: Option<EndListener>,
    /// A guest that gets no [`Notice::Stop`] takes the end of its traffic for a clean end of every
    /// input. This is set if that may have cut a message, or if the stop has dropped what the guest
    /// took for printed. What it makes of that must reach nobody.
    is_misled: bool,
    /// The write whose bytes are the guest's next output.
    next_write: Option<Write>,
    /// When the guest last took a message other than the outcome of a change.
    slice_start: Instant,
}

/// One whose outcome the guest waits for.
#[derive(Debug)]
enum Write {
    ToFile(io::Result<Change>),
    ToStandardOutput,
}

/// How much the guest has been told of the stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Serving,
    /// It has had [`Notice::Stop`], and may finish what it has begun.
    Stopping,
    /// Its traffic has ended. If it had the notice, it was waiting for more, and so has not finished.
    Stopped,
}

/// The lower channels are left to the guest, whose standard input, output and error are 0, 1 and 2.
pub const FIRST_CHANNEL: Channel = Channel(100);
/// Further connections are reset at once.
pub const MOST_CONNECTIONS: usize = 256;
const STANDARD_INPUT: Channel = Channel(0);
const STANDARD_OUTPUT: Channel = Channel(1);
const STANDARD_ERROR: Channel = Channel(2);
/// How soon a waiting guest notices the stop, and `accept` is tried again after an error.
const PAUSE: Duration = Duration::from_millis(50);
/// Once the guest has exited, a peer that takes nothing for this long is given up. The service may be
/// waiting to be started again.
const LAST_LINGER: Duration = Duration::from_secs(60);
/// A guest that asks is told to look at its traffic after this long. It knows the answer by its length.
const SLICE_NANOSECONDS: u32 = 50_000_000;
/// A guest is no privileged user, whoever runs its recorder.
const PRIVILEGED_PORTS: std::ops::Range<u16> = 1..1024;
const LAST_OUTPUT_BYTES: usize = 400;
const MOST_WARNINGS: usize = 64;
/// Linux's `PATH_MAX`, less the terminator.
const LONGEST_PATH: usize = 4095;

impl Bridge {
    /// The traffic ends when `stop` is cancelled, or when nothing more can arrive. `warn` hears once
    /// of each thing that the guest wanted and could not have, and of each peer that was given up.
    pub fn new(
        listeners: Vec<Listener>,
        surroundings: Surroundings,
        warn: fn(&str),
        stop: CancellationToken,
    ) -> io::Result<Bridge> {
        let network = Network::new(listeners, warn)?;
        let read_input = || StandardInput::start(network.waker()?);
        let standard_output =
            surroundings.stdio.then(|| StandardOutput::take(&network)).transpose()?;
        Ok(Bridge {
            standard_input: surroundings.stdio.then(read_input).transpose()?,
            standard_output: standard_output.unwrap_or_default(),
            surroundings,
            network,
            inbox: Inbox::default(),
            deadline: None,
            alarm: None,
            clock: Clock::start(warn),
            last_output: VecDeque::new(),
            warn,
            warnings: HashSet::new(),
            stop,
            exit_timer: None,
            phase: Phase::Serving,
            end_listener: None,
            is_misled: false,
            next_write: None,
            slice_start: Instant::now(),
        })
    }

    /// Will hold the error, if what the guest prints is lost though its reader has not left.
    pub fn output_failure(&self) -> Arc<OnceLock<io::Error>> {
        self.standard_output.failure.clone()
    }

    /// `listener` is called on the guest's thread as soon as the guest has ended, recorded or not.
    pub fn on_end(&mut self, listener: impl FnOnce(GuestEnd) + Send + 'static) {
        self.end_listener = Some(EndListener(Box::new(listener)));
    }

    fn guest_clock(&mut self) -> Time {
        self.steady_time().unwrap_or_else(|| self.clock.look())
    }

    /// `None` until the recorder is told to stop.
    fn exit_timer(&mut self) -> Option<&mut ExitTimer> {
        if self.exit_timer.is_none() && self.stop.is_cancelled() {
            self.exit_timer = Some(ExitTimer::start());
            self.network.wind_down();
        }
        self.exit_timer.as_mut()
    }

    fn peers_are_out_of_time(&mut self) -> bool {
        self.exit_timer().is_some_and(|timer| timer.has_run_out_for_waits())
    }

    /// Waits until the guest has a message, or the traffic has ended. False if `limit` comes first.
    fn fill(&mut self, limit: Option<Instant>) -> bool {
        if !self.await_room(STANDARD_OUTPUT, limit) {
            return false;
        }
        while self.inbox.is_empty() && self.phase != Phase::Stopped {
            let began = Instant::now();
            if self.inbox.version < Version::Four && self.surroundings.needs_setup() {
                self.warn_once(
                    "the guest gets no arguments, environment, files or outgoing connections \
                     unless it is built with this release's guests/kit/cc"
                        .into(),
                );
            }
            if let Err(error) = self.surroundings.files.collect(&mut self.inbox) {
                self.warn_once(error.to_string());
            }
            self.follow_the_stop();
            if self.phase == Phase::Stopped {
                break;
            }
            self.standard_input.take_if(|input| input.collect(&mut self.inbox));
            self.standard_output.announce_room(&mut self.inbox);
            if self.inbox.is_empty() && !self.can_bring_more() {
                if self.phase == Phase::Stopping {
                    self.phase = Phase::Stopped;
                }
                break;
            }
            self.collect(began, limit);
            if self.inbox.is_empty() && limit.is_some_and(|limit| limit <= began) {
                return false;
            }
        }
        true
    }

    fn collect(&mut self, began: Instant, limit: Option<Instant>) {
        let now = self.guest_clock();
        let alarm = self.alarm.map(|alarm| Duration::from_nanos(alarm.0.saturating_sub(now.0)));
        let ends = [limit, self.deadline].into_iter().flatten();
        let spans = ends.map(|end| end.saturating_duration_since(began)).chain(alarm);
        self.network.collect(spans.fold(PAUSE, Duration::min), &mut self.inbox);
        while let Some(complaint) = self.network.complaints.pop_first() {
            self.warn_once(printable(&complaint, LONGEST_PATH));
        }

        if self.alarm.take_if(|alarm| *alarm <= now).is_some() {
            self.inbox.notify(Notice::Alarm);
        }
        if let Some(lead) = self.clock.take_step()
            && self.inbox.version == Version::Four
        {
            self.inbox.notify_first(Notice::Clock(lead));
        }
        if self.inbox.is_empty() && self.deadline.is_some_and(|deadline| deadline <= began) {
            self.inbox.notify(Notice::Timer);
        }
        self.inbox.announce_batch();
    }

    fn follow_the_stop(&mut self) {
        let is_serving = self.phase == Phase::Serving;
        let Some(timer) = self.exit_timer() else { return };
        if is_serving {
            timer.renew_grace();
        }
        // A guest that only looks for traffic is still at work.
        let is_over = timer.has_run_out_for_waits()
            && self.deadline.is_none_or(|deadline| deadline > Instant::now());
        match (self.phase, self.inbox.version) {
            (Phase::Serving, Version::Four) => {
                self.inbox.notify_first(Notice::Stop);
                self.phase = Phase::Stopping;
            }
            (Phase::Serving, version) => {
                let may_cut = self.standard_input.is_some() || self.network.may_be_receiving();
                self.is_misled |= version > Version::None && may_cut;
                self.phase = Phase::Stopped;
            }
            _ if is_over => self.phase = Phase::Stopped,
            _ => {}
        }
    }

    /// Waits until the guest may send on `channel`. False if `limit` comes first.
    fn await_room(&mut self, channel: Channel, limit: Option<Instant>) -> bool {
        while self.standard_output.has_unsent() || self.network.is_full(channel) {
            let left = limit.map(|limit| limit.saturating_duration_since(Instant::now()));
            let patience = left.map_or(PAUSE, |left| left.min(PAUSE));
            if patience.is_zero() {
                return false;
            }
            if self.standard_output.has_unsent() {
                self.await_standard_output(patience);
            } else if self.peers_are_out_of_time() {
                self.network.give_up(channel, "the recorder was stopped", &mut self.inbox);
            } else {
                self.network.await_peer(channel, patience, &mut self.inbox);
            }
        }
        true
    }

    fn await_standard_output(&mut self, patience: Duration) {
        self.standard_output.flush(patience, &mut self.inbox);
        self.network.flush();
        if self.peers_are_out_of_time() && self.standard_output.has_unsent() {
            self.is_misled |= self.standard_output.give_up(&mut self.inbox);
            self.warn_once(
                "nobody read what the guest printed last, so it is only recorded".into(),
            );
        }
    }

    /// Frees the ports, and passes the guest's last bytes on to the peers that take them.
    fn close(&mut self) {
        // The service's next run must not wait for slow peers.
        self.surroundings.files.writable = Writable::default();
        self.mention_last_output();
        while let Some((unread, _)) = self.inbox.take(inbox::LONGEST_MESSAGE) {
            self.network.abort(unread);
        }
        // These guests close their connections when they exit, so they have crashed or run out of
        // time if any is open.
        if self.inbox.version == Version::Four {
            self.network.abort_where(Connection::is_unserved);
        }
        self.network.close_all();
        self.await_room(STANDARD_OUTPUT, None);
        while self.network.has_lingering() {
            self.network.collect(PAUSE, &mut Inbox::default());
            let patience = if self.peers_are_out_of_time() { Duration::ZERO } else { LAST_LINGER };
            self.network.drop_lingering(patience);
        }
    }

    /// A service that ends by itself, as with a bad configuration, has usually printed why.
    fn mention_last_output(&mut self) {
        let ended_unasked = self.network.is_listening() && !self.stop.is_cancelled();
        if ended_unasked && !self.last_output.is_empty() {
            let printed = String::from_utf8_lossy(self.last_output.make_contiguous());
            let indent = |line: &str| format!("\n    {}", line.replace(char::is_control, " "));
            let text = String::from_iter(printed.trim().lines().map(indent));
            (self.warn)(&format!("the guest ended by itself, and last printed:{text}"));
        }
    }

    fn can_bring_more(&self) -> bool {
        self.standard_input.is_some()
            || self.deadline.is_some()
            || self.alarm.is_some()
            || self.standard_output.owes_notice()
            || self.network.can_bring_more()
    }

    fn warn_once(&mut self, warning: String) {
        if self.warnings.len() < MOST_WARNINGS && !self.warnings.contains(&warning) {
            (self.warn)(&warning);
            self.warnings.insert(warning);
        }
    }

    fn obey(&mut self, request: Request<'_>) {
        let has_started = self.inbox.version > Version::None;
        match request {
            Request::Start(version) if !has_started => self.start(version),
            Request::Start(_) => {}
            _ if !has_started => {}
            Request::Wait(span) => {
                self.deadline = Instant::now().checked_add(span);
                // A busy guest seldom looks, so the stop must not wait behind other messages.
                if self.inbox.version == Version::Four && self.phase == Phase::Serving {
                    self.follow_the_stop();
                }
            }
            Request::Alarm(time) => self.alarm = Some(time),
            Request::Listen(port) => self.network.ports.listen(port),
            Request::Unlisten(port) => self.network.ports.unlisten(port),
            Request::Connect { ticket, address, local } => self.dial(ticket, address, local),
            Request::Option(channel, option) => self.network.set_option(channel, option),
            Request::Close(STANDARD_INPUT) => self.standard_input = None,
            Request::Close(channel @ (STANDARD_OUTPUT | STANDARD_ERROR)) => {
                self.standard_output.close(channel);
            }
            Request::Abort(channel) => self.network.abort(channel),
            // As on Linux, a peer learns by a reset that not all of its bytes were read.
            Request::Close(channel) if self.inbox.has_bytes_of(channel) => {
                self.network.abort(channel);
            }
            Request::Close(channel) => self.network.close(channel),
            Request::Shutdown(channel) => self.network.end_output(channel, Output::ShutDown),
            Request::Pause(channel) => self.set_paused(channel, true),
            Request::Resume(channel) => self.set_paused(channel, false),
            Request::Read(channel) => self.surroundings.files.request(channel),
            Request::ReadOnly(path) => self.warn_once(format!(
                "the guest may not change {}, since the change would be lost when the run ends. \
                 Give --writable with that path or its folder, or --scratch if it may be lost",
                printable(path, LONGEST_PATH)
            )),
            Request::Unsupported(name) => {
                let name = printable(name, 80);
                self.warn_once(format!("the guest tried {name}, which the kit does not support"));
            }
        }
    }

    fn change_file(&mut self, change: io::Result<Change>, bytes: &[u8]) {
        const EIO: i32 = rustix::io::Errno::IO.raw_os_error();
        let outcome = change.and_then(|change| self.surroundings.files.change(&change, bytes));
        let outcome = outcome.map_err(|error| error.raw_os_error().unwrap_or(EIO));
        self.inbox.notify_first(Notice::Changed(outcome));
    }

    fn start(&mut self, version: Version) {
        self.inbox.version = version;
        if version == Version::Four {
            self.surroundings.send_setup(&mut self.inbox);
        }
        if !self.surroundings.stdio {
            self.inbox.notify(Notice::Eof(STANDARD_INPUT));
        }
    }

    fn dial(&mut self, ticket: u32, wanted: SocketAddr, local: Option<SocketAddr>) {
        if local.is_some_and(|local| PRIVILEGED_PORTS.contains(&local.port())) {
            let reason = ErrorKind::AddrNotAvailable;
            return self.inbox.notify(Notice::Failed { ticket, reason });
        }
        if let Some(Destination { address, tls, .. }) = self.surroundings.destination(wanted) {
            return self.network.dial(ticket, *address, local, tls.as_ref(), &mut self.inbox);
        }
        self.inbox.notify(Notice::Failed { ticket, reason: ErrorKind::PermissionDenied });
        // A guest joins a connection to one of its own ports by itself.
        if !(wanted.ip().is_loopback() && self.network.ports.is_listening(wanted.port())) {
            self.warn_once(format!("the guest may not dial {wanted} without --connect {wanted}"));
        }
    }

    fn set_paused(&mut self, channel: Channel, is_paused: bool) {
        match &mut self.standard_input {
            Some(input) if channel == STANDARD_INPUT => input.is_paused = is_paused,
            _ => self.network.set_paused(channel, is_paused),
        }
    }
}

/// A guest's text, made safe for a terminal.
fn printable(text: &str, most_characters: usize) -> String {
    text.escape_debug().take(most_characters).collect()
}

impl Traffic for Bridge {
    fn receive(&mut self, _cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        self.fill(None);
        self.deadline = None;
        let time = self.clock.event_time();
        let message = self.inbox.take(capacity as usize);
        let is_outcome = |bytes: &[u8]| bytes.starts_with(b"done ") || bytes.starts_with(b"error ");
        if !matches!(message, Some((CONTROL_CHANNEL, bytes)) if is_outcome(bytes)) {
            self.slice_start = Instant::now();
        }
        Ok(message.map(|(channel, bytes)| Received { bytes, channel, time }))
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        self.fill(Some(deadline))
    }

    fn wait_to_send(&mut self, channel: Channel, deadline: Instant) -> bool {
        self.await_room(channel, Some(deadline))
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        self.await_room(channel, None);
        match self.next_write.take() {
            Some(Write::ToFile(change)) => return self.change_file(change, bytes),
            Some(Write::ToStandardOutput) => {
                return self.standard_output.try_to_send(channel, bytes, &mut self.inbox);
            }
            None => {}
        }
        match channel {
            CONTROL_CHANNEL if bytes == b"change slice\n" => {
                let is_over = self.slice_start.elapsed().as_nanos() >= SLICE_NANOSECONDS.into();
                let span = if is_over { SLICE_NANOSECONDS as usize } else { 0 };
                self.inbox.notify_first(Notice::Changed(Ok(span)));
            }
            CONTROL_CHANNEL if bytes.starts_with(b"change print ") => {
                self.next_write = Some(Write::ToStandardOutput);
            }
            CONTROL_CHANNEL if let Some(change) = bytes.strip_prefix(b"change ") => {
                match change.starts_with(b"write ") {
                    true => self.next_write = Some(Write::ToFile(Change::parse(change))),
                    false => self.change_file(Change::parse(change), &[]),
                }
            }
            CONTROL_CHANNEL => {
                if bytes == old_kit::FOURTH_GREETING {
                    self.warn_once(old_kit::FOURTH_WARNING.into());
                }
                let text = String::from_utf8_lossy(bytes);
                text.lines().filter_map(Request::parse).for_each(|request| self.obey(request));
            }
            // The bytes are recorded whether or not anyone is left to read them.
            STANDARD_OUTPUT | STANDARD_ERROR if self.surroundings.stdio => {
                self.standard_output.send(channel, bytes, &mut self.inbox);
            }
            STANDARD_OUTPUT | STANDARD_ERROR => {
                let kept = &mut self.last_output;
                kept.extend(&bytes[bytes.len().saturating_sub(LAST_OUTPUT_BYTES)..]);
                kept.drain(..kept.len().saturating_sub(LAST_OUTPUT_BYTES));
            }
            _ if self.is_misled => {
                let reason = "the guest wrote to it after the stop, which needs a rebuilt guest";
                self.network.give_up(channel, reason, &mut Inbox::default());
            }
            _ => self.network.send(channel, bytes, &mut self.inbox),
        }
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(self.clock.event_time())
    }

    /// Only a guest that hears of the wall clock's steps can make the time of day from the steady
    /// clock. Any other's clock must still not go back.
    fn steady_time(&mut self) -> Option<Time> {
        (self.inbox.version == Version::Four).then(|| self.clock.steady()).or(self.clock.peak())
    }

    fn needs_clock_set_back(&mut self) -> bool {
        self.clock.must_be_set_back()
    }

    fn set_clock_back(&mut self) -> bool {
        self.clock.set_back()
    }

    fn clock_lead(&self) -> u64 {
        self.clock.largest_lead()
    }

    fn rouse(&mut self) {
        self.clock.repeats_lead = true;
    }

    fn real_random(&mut self) -> Option<u64> {
        Some(rand::rng().next_u64())
    }

    fn has_lost_patience(&mut self) -> bool {
        self.network.note_unread(&self.inbox);
        self.network.flush();
        self.standard_output.flush(Duration::ZERO, &mut self.inbox);
        let has_run_out = self.exit_timer().is_some_and(|timer| timer.has_run_out());
        // A program for Linux is ended as if by SIGKILL, which resets no connection by itself.
        if has_run_out && self.inbox.version < Version::Four {
            self.network.abort_where(Connection::is_unfinished_client);
        }
        has_run_out
    }

    fn is_stopping(&mut self) -> bool {
        self.stop.is_cancelled()
    }

    fn set_held_up(&mut self, is_held_up: bool) {
        self.exit_timer.iter_mut().for_each(|timer| timer.set_paused(is_held_up));
    }

    fn note_end(&mut self, end: End) {
        let was_cut_off = self.phase == Phase::Stopped && self.inbox.version == Version::Four;
        if let Some(EndListener(listener)) = self.end_listener.take() {
            listener(GuestEnd::of(end, was_cut_off));
        }
    }

    fn finish(&mut self) -> Result<(), TrafficError> {
        self.close();
        Ok(())
    }
}

impl Drop for Bridge {
    fn drop(&mut self) {
        self.close();
    }
}
