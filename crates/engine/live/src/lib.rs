//! Live traffic for the recorder. Each TCP connection is a channel, and the clock and the random
//! bytes are real.
//!
//! A thread reads each connection into one short queue, and the guest's own thread writes replies.
//! So a fast sender is held back by TCP, and a client that stops reading is dropped.

use std::{
    collections::HashMap,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use contrail_machine::{Channel, Cpu, RANDOM_CHANNEL, Received, Time};
use contrail_recording::{Traffic, TrafficError};
use rand::RngCore;
use tokio_util::sync::CancellationToken;

/// Dropping it closes the listener and every connection.
#[derive(Debug)]
pub struct Bridge {
    listener: Arc<TcpListener>,
    connections: Arc<Connections>,
    arrivals: Receiver<Arrival>,
    current: Arrival,
    delivered: usize,
    now: Time,
    stop: CancellationToken,
    stopped_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Connections(Mutex<HashMap<Channel, Arc<TcpStream>>>);

/// No bytes mean that the client will send no more.
#[derive(Debug, Default)]
struct Arrival {
    channel: Channel,
    bytes: Vec<u8>,
}

/// The lower channels are left to the guest, whose standard output and error are 1 and 2.
pub const FIRST_CHANNEL: Channel = Channel(100);
/// Further connections are closed at once.
pub const MOST_CONNECTIONS: usize = 256;
const LONGEST_MESSAGE: usize = 16 << 10;
const MOST_WAITING_MESSAGES: usize = 64;
/// How long one `send` may wait for a client, while all the others wait too.
const SEND_PATIENCE: Duration = Duration::from_secs(2);
/// How long a guest may run on after the traffic has ended.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// How soon a waiting guest notices the stop, and `accept` is tried again after an error.
const PAUSE: Duration = Duration::from_millis(50);

impl Bridge {
    /// The traffic ends when `stop` is cancelled.
    pub fn new(listener: TcpListener, stop: CancellationToken) -> io::Result<Bridge> {
        let (listener, connections) = (Arc::new(listener), Arc::<Connections>::default());
        let (sender, arrivals) = mpsc::sync_channel(MOST_WAITING_MESSAGES);
        let shared = (listener.clone(), connections.clone());
        let serve = move || accept(&shared.0, &shared.1, &sender);
        thread::Builder::new().name("accept".into()).spawn(serve)?;
        let (current, now) = (Arrival::default(), Time(0));
        Ok(Bridge {
            listener,
            connections,
            arrivals,
            current,
            delivered: 0,
            now,
            stop,
            stopped_at: None,
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// It stands still if the host's clock is set back.
    fn read_clock(&mut self) -> Time {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.now = self.now.max(Time(since_1970.as_nanos() as u64));
        self.now
    }
}

impl Traffic for Bridge {
    fn receive(&mut self, _cpu: &Cpu, capacity: u32) -> Result<Option<Received<'_>>, TrafficError> {
        while self.delivered == self.current.bytes.len() {
            if self.stop.is_cancelled() {
                return Ok(None);
            }
            let Ok(arrival) = self.arrivals.recv_timeout(PAUSE) else { continue };
            // The guest is asking for more, so it has answered all that this client sent.
            if arrival.bytes.is_empty() {
                self.connections.close(arrival.channel);
            }
            (self.current, self.delivered) = (arrival, 0);
        }
        let (time, rest) = (self.read_clock(), &self.current.bytes[self.delivered..]);
        let bytes = &rest[..rest.len().min(capacity as usize)];
        self.delivered += bytes.len();
        Ok(Some(Received { bytes, channel: self.current.channel, time }))
    }

    fn send(&mut self, channel: Channel, bytes: &[u8]) {
        let Some(socket) = self.connections.lock().get(&channel).cloned() else { return };
        if write_in_time(&socket, bytes).is_err() {
            self.connections.close(channel);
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
        // This makes the thread that waits in `accept` return.
        _ = rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Both);
        for (_, socket) in self.connections.lock().drain() {
            _ = socket.shutdown(Shutdown::Both);
        }
    }
}

impl Connections {
    fn close(&self, channel: Channel) {
        if let Some(socket) = self.lock().remove(&channel) {
            _ = socket.shutdown(Shutdown::Both);
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Channel, Arc<TcpStream>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// No channel is used twice.
fn accept(listener: &TcpListener, connections: &Connections, arrivals: &SyncSender<Arrival>) {
    let mut channel = FIRST_CHANNEL;
    while channel < RANDOM_CHANNEL {
        let socket = match listener.accept() {
            Ok((socket, _)) if connections.lock().len() < MOST_CONNECTIONS => Arc::new(socket),
            Err(error) if error.kind() == ErrorKind::InvalidInput => return,
            _ => {
                thread::sleep(PAUSE);
                continue;
            }
        };
        _ = socket.set_nodelay(true);
        connections.lock().insert(channel, socket.clone());
        let arrivals = arrivals.clone();
        let reader = thread::Builder::new().name("connection".into());
        if reader.spawn(move || read(&socket, channel, &arrivals)).is_err() {
            connections.close(channel);
        }
        channel.0 += 1;
    }
}

fn read(mut socket: &TcpStream, channel: Channel, arrivals: &SyncSender<Arrival>) {
    let mut buffer = [0; LONGEST_MESSAGE];
    loop {
        let len = match socket.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            outcome => outcome.unwrap_or(0),
        };
        if arrivals.send(Arrival { channel, bytes: buffer[..len].to_vec() }).is_err() || len == 0 {
            return;
        }
    }
}

fn write_in_time(mut socket: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    let deadline = Instant::now() + SEND_PATIENCE;
    while !bytes.is_empty() {
        // A timeout of zero is refused, which is the error that is wanted once time is up.
        socket.set_write_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match socket.write(bytes) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            outcome => bytes = &bytes[outcome?..],
        }
    }
    Ok(())
}
