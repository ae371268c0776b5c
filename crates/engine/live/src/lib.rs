//! Live traffic for the recorder. Each TCP connection is a channel, and the clock and the random
//! bytes are real.
//!
//! A thread reads each connection into one short queue, and the guest's own thread writes replies.
//! So a fast sender is held back by TCP, and a client that stops reading is dropped.
//!
//! A guest that asks on the control channel is also told when connections open and end, and can
//! limit how long a `recv` waits. Any other guest sees only its clients' bytes.

mod control;
mod sources;

use std::{
    collections::VecDeque,
    io::{self, Write},
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use contrail_machine::{Channel, Cpu, Received, Time};
use contrail_recording::{Traffic, TrafficError};
use rand::RngCore;
use tokio_util::sync::CancellationToken;

pub use crate::control::CONTROL_CHANNEL;
use crate::{
    control::{Notice, Request},
    sources::{Arrival, Sources},
};

/// What a guest is connected to.
#[derive(Debug, Default)]
pub struct Endpoints {
    pub listener: Option<TcpListener>,
    /// Whether channels 0, 1 and 2 are this process's standard input, output and error.
    pub stdio: bool,
}

/// Dropping it closes the listener and every connection.
#[derive(Debug)]
pub struct Bridge {
    listener: Option<Arc<TcpListener>>,
    stdio: bool,
    sources: Arc<Sources>,
    arrivals: Receiver<Arrival>,
    /// The notices that are due, or `None` unless the guest has asked for notices.
    notices: Option<VecDeque<Notice>>,
    /// When the next `recv` times out.
    deadline: Option<Instant>,
    /// The message that the guest is reading.
    channel: Channel,
    bytes: Vec<u8>,
    delivered: usize,
    now: Time,
    stop: CancellationToken,
    stopped_at: Option<Instant>,
}

/// The lower channels are left to the guest, whose standard input, output and error are 0, 1 and 2.
pub const FIRST_CHANNEL: Channel = Channel(100);
/// Further connections are closed at once.
pub const MOST_CONNECTIONS: usize = 256;
const STANDARD_INPUT: Channel = Channel(0);
const STANDARD_OUTPUT: Channel = Channel(1);
const STANDARD_ERROR: Channel = Channel(2);
const MOST_WAITING_MESSAGES: usize = 64;
/// How long a guest may run on after the traffic has ended.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// How soon a waiting guest notices the stop, and `accept` is tried again after an error.
const PAUSE: Duration = Duration::from_millis(50);

impl Bridge {
    /// The traffic ends when `stop` is cancelled, or when nothing more can arrive.
    pub fn new(endpoints: Endpoints, stop: CancellationToken) -> io::Result<Bridge> {
        let (listener, sources) = (endpoints.listener.map(Arc::new), Arc::<Sources>::default());
        let (sender, arrivals) = mpsc::sync_channel(MOST_WAITING_MESSAGES);
        if endpoints.stdio {
            sources.read_standard_input(sender.clone())?;
        }
        if let Some(listener) = listener.clone() {
            let sources = sources.clone();
            let accept = move || sources.accept(&listener, &sender);
            thread::Builder::new().name("accept".into()).spawn(accept)?;
        }
        Ok(Bridge {
            listener,
            stdio: endpoints.stdio,
            sources,
            arrivals,
            notices: None,
            deadline: None,
            channel: Channel(0),
            bytes: Vec::new(),
            delivered: 0,
            now: Time(0),
            stop,
            stopped_at: None,
        })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    /// It stands still if the host's clock is set back.
    fn read_clock(&mut self) -> Time {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.now = self.now.max(Time(since_1970.as_nanos() as u64));
        self.now
    }

    /// Makes sure that the guest has bytes to read. False if the traffic has ended, or if none have
    /// come by `limit`.
    fn fill(&mut self, limit: Option<Instant>) -> bool {
        if self.delivered == self.bytes.len() {
            let Some((channel, bytes)) = self.next_message(limit) else { return false };
            (self.channel, self.bytes, self.delivered, self.deadline) = (channel, bytes, 0, None);
        }
        true
    }

    fn next_message(&mut self, limit: Option<Instant>) -> Option<(Channel, Vec<u8>)> {
        let deadline = self.deadline;
        while !self.stop.is_cancelled() && limit.is_none_or(|limit| Instant::now() < limit) {
            if let Some(notice) = self.notices.as_mut().and_then(VecDeque::pop_front) {
                return Some((CONTROL_CHANNEL, notice.to_string().into_bytes()));
            }
            let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let patience = left.map_or(PAUSE, |left| left.min(PAUSE));
            match self.arrivals.recv_timeout(patience) {
                Ok(Arrival::Bytes(channel, bytes)) => return Some((channel, bytes)),
                Ok(Arrival::Opened(channel, peer)) => self.notify(Notice::Open(channel, peer)),
                // This guest is asking for more, so it has answered all that the client sent.
                Ok(Arrival::Ended(channel)) if self.notices.is_none() => {
                    self.sources.close(channel);
                }
                Ok(Arrival::Ended(channel)) if self.sources.is_open(channel) => {
                    self.notify(Notice::Eof(channel));
                }
                Ok(Arrival::Ended(_)) => {}
                Err(_) if left == Some(Duration::ZERO) => self.notify(Notice::Timer),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) if left.is_some() => {
                    thread::sleep(patience);
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
        }
        None
    }

    fn notify(&mut self, notice: Notice) {
        if let Some(notices) = &mut self.notices {
            notices.push_back(notice);
        }
    }

    fn obey(&mut self, request: Request) {
        match request {
            Request::Start if self.notices.is_none() => {
                self.notices = Some(VecDeque::new());
                if !self.stdio {
                    self.notify(Notice::Eof(STANDARD_INPUT));
                }
            }
            Request::Start => {}
            _ if self.notices.is_none() => {}
            Request::Wait(span) => self.deadline = Instant::now().checked_add(span),
            Request::Close(channel) => self.sources.close(channel),
            Request::Shutdown(channel) => self.sources.stop_writing(channel),
            Request::Pause(channel) => self.sources.set_paused(channel, true),
            Request::Resume(channel) => self.sources.set_paused(channel, false),
        }
    }
}

impl Traffic for Bridge {
    fn receive(&mut self, _cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        if !self.fill(None) {
            return Ok(None);
        }
        let (time, rest) = (self.read_clock(), &self.bytes[self.delivered..]);
        let bytes = &rest[..rest.len().min(capacity as usize)];
        self.delivered += bytes.len();
        Ok(Some(Received { bytes, channel: self.channel, time }))
    }

    fn can_fall_silent(&self) -> bool {
        true
    }

    fn wait_until(&mut self, deadline: Instant) -> bool {
        self.fill(Some(deadline)) || Instant::now() < deadline
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        match channel {
            CONTROL_CHANNEL => {
                let text = String::from_utf8_lossy(bytes);
                text.lines().filter_map(Request::parse).for_each(|request| self.obey(request));
            }
            // The bytes are recorded whether or not anyone is left to read them.
            STANDARD_OUTPUT if self.stdio => {
                _ = io::stdout().write_all(bytes).and_then(|()| io::stdout().flush());
            }
            STANDARD_ERROR if self.stdio => _ = io::stderr().write_all(bytes),
            _ => {
                if self.sources.write(channel, bytes).is_err() {
                    self.sources.close(channel);
                    self.notify(Notice::Reset(channel));
                }
            }
        }
    }

    fn real_time(&mut self) -> Option<Time> {
        Some(self.read_clock())
    }

    fn real_random(&mut self) -> Option<u64> {
        Some(rand::rng().next_u64())
    }

    fn has_lost_patience(&mut self) -> bool {
        self.stop.is_cancelled()
            && self.stopped_at.get_or_insert_with(Instant::now).elapsed() >= EXIT_PATIENCE
    }
}

impl Drop for Bridge {
    fn drop(&mut self) {
        if let Some(listener) = &self.listener {
            // This makes the thread that waits in `accept` return.
            _ = rustix::net::shutdown(&**listener, rustix::net::Shutdown::Both);
        }
        self.sources.close_all();
    }
}
