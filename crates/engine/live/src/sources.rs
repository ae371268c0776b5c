//! The threads that accept connections, and that read each connection and standard input.

use std::{
    collections::HashMap,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc::SyncSender},
    thread,
    time::{Duration, Instant},
};

use contrail_machine::Channel;

use crate::{CONTROL_CHANNEL, FIRST_CHANNEL, MOST_CONNECTIONS, PAUSE, STANDARD_INPUT};

const LONGEST_MESSAGE: usize = 16 << 10;
/// How long one `send` may wait for a client, while all the others wait too.
const SEND_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) enum Arrival {
    Opened(Channel, SocketAddr),
    Bytes(Channel, Vec<u8>),
    Ended(Channel),
}

/// The channels that are being read.
#[derive(Debug, Default)]
pub(crate) struct Sources {
    open: Mutex<HashMap<Channel, Source>>,
    resumed: Condvar,
}

#[derive(Debug)]
struct Source {
    /// Standard input has none.
    socket: Option<Arc<TcpStream>>,
    is_paused: bool,
}

impl Sources {
    pub(crate) fn read_standard_input(
        self: &Arc<Self>,
        arrivals: SyncSender<Arrival>,
    ) -> io::Result<()> {
        self.lock().insert(STANDARD_INPUT, Source { socket: None, is_paused: false });
        let sources = self.clone();
        let read = move || sources.read(io::stdin(), STANDARD_INPUT, &arrivals);
        thread::Builder::new().name("stdin".into()).spawn(read).map(drop)
    }

    /// Returns when the listener is shut down. No channel is used twice.
    pub(crate) fn accept(self: &Arc<Self>, listener: &TcpListener, arrivals: &SyncSender<Arrival>) {
        let mut channel = FIRST_CHANNEL;
        while channel < CONTROL_CHANNEL {
            let (socket, peer) = match listener.accept() {
                Ok((socket, peer)) if self.connections() < MOST_CONNECTIONS => {
                    (Arc::new(socket), peer)
                }
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                _ => {
                    thread::sleep(PAUSE);
                    continue;
                }
            };
            _ = socket.set_nodelay(true);
            self.lock().insert(channel, Source { socket: Some(socket.clone()), is_paused: false });
            if arrivals.send(Arrival::Opened(channel, peer)).is_err() {
                return;
            }
            let (sources, sender) = (self.clone(), arrivals.clone());
            let reader = thread::Builder::new().name("connection".into());
            if reader.spawn(move || sources.read(&*socket, channel, &sender)).is_err() {
                _ = arrivals.send(Arrival::Ended(channel));
            }
            channel.0 += 1;
        }
    }

    fn read(&self, mut source: impl Read, channel: Channel, arrivals: &SyncSender<Arrival>) {
        let mut buffer = [0; LONGEST_MESSAGE];
        loop {
            let is_paused = |open: &mut HashMap<Channel, Source>| {
                open.get(&channel).is_some_and(|source| source.is_paused)
            };
            drop(self.resumed.wait_while(self.lock(), is_paused));
            let len = match source.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome.unwrap_or(0),
            };
            if len == 0 {
                _ = arrivals.send(Arrival::Ended(channel));
                return;
            }
            if arrivals.send(Arrival::Bytes(channel, buffer[..len].to_vec())).is_err() {
                return;
            }
        }
    }

    /// Bytes for a channel that is no open connection are dropped, which is no failure.
    pub(crate) fn write(&self, channel: Channel, mut bytes: &[u8]) -> io::Result<()> {
        let Some(socket) = self.socket(channel) else { return Ok(()) };
        let deadline = Instant::now() + SEND_PATIENCE;
        while !bytes.is_empty() {
            // A timeout of zero is refused, which is the error that is wanted once time is up.
            socket.set_write_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
            match (&*socket).write(bytes) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                outcome => bytes = &bytes[outcome?..],
            }
        }
        Ok(())
    }

    pub(crate) fn set_paused(&self, channel: Channel, is_paused: bool) {
        if let Some(source) = self.lock().get_mut(&channel) {
            source.is_paused = is_paused;
        }
        self.resumed.notify_all();
    }

    pub(crate) fn stop_writing(&self, channel: Channel) {
        if let Some(socket) = self.socket(channel) {
            _ = socket.shutdown(Shutdown::Write);
        }
    }

    pub(crate) fn close(&self, channel: Channel) {
        if let Some(Source { socket: Some(socket), .. }) = self.lock().remove(&channel) {
            _ = socket.shutdown(Shutdown::Both);
        }
        self.resumed.notify_all();
    }

    pub(crate) fn close_all(&self) {
        let channels: Vec<Channel> = self.lock().keys().copied().collect();
        channels.into_iter().for_each(|channel| self.close(channel));
    }

    pub(crate) fn is_open(&self, channel: Channel) -> bool {
        self.lock().contains_key(&channel)
    }

    fn connections(&self) -> usize {
        self.lock().values().filter(|source| source.socket.is_some()).count()
    }

    fn socket(&self, channel: Channel) -> Option<Arc<TcpStream>> {
        self.lock().get(&channel)?.socket.clone()
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Channel, Source>> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
