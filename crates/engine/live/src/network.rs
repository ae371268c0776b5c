//! The recorder's sockets, all served by the guest's own thread.

mod slow_peers;

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    net::SocketAddr,
    os::fd::{AsRawFd, BorrowedFd},
    time::{Duration, Instant},
};

use contrail_machine::Channel;
use contrail_recording::ARGUMENTS_CHANNEL;
use mio::{
    Events, Interest, Poll, Token, Waker,
    net::{TcpListener, TcpStream},
    unix::SourceFd,
};
use rustc_hash::FxHashMap;
use rustix::{
    io::Errno,
    net::{AddressFamily, SocketFlags, SocketType, sockopt},
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

use crate::{
    FIRST_CHANNEL, Listener, MOST_CONNECTIONS,
    connection::{Connection, Input, Origin, Output, reset_when_closed},
    control::{Ends, Notice, SocketOption, Version},
    inbox::{Inbox, LONGEST_MESSAGE},
    ports::Ports,
    tls::{Session, TlsClient, TlsServer},
};

/// The most that a guest should send on a connection at once.
pub(crate) const SEND_WINDOW: usize = 256 << 10;
/// In place of [`MOST_CONNECTIONS`], for a guest that speaks version 4.
const MOST_CONNECTIONS_OF_A_SERVICE: usize = 10_000;
/// Connections leave this many descriptors free, since a recording ends if it cannot open a file.
const RECORDER_DESCRIPTORS: usize = 256;
/// Clients are accepted only when the guest waits. Linux cuts this down to `net.core.somaxconn`.
const BACKLOG: i32 = i32::MAX;
/// These bound one batch of messages.
const MOST_EVENTS: usize = 256;
const MOST_ACCEPTS: usize = 64;
/// A connection's token is its channel, and those begin higher.
const WAKER: Token = Token(0);
const ANY_LISTENER: Token = Token(1);

#[derive(Debug)]
pub(crate) struct Network {
    pub(crate) ports: Ports,
    poll: Poll,
    listeners: Vec<Entrance>,
    /// Whether any listener may have clients that wait.
    may_have_clients: bool,
    connections: FxHashMap<Channel, Connection>,
    most_descriptors: usize,
    /// The connections to serve in the next round. They are in the order in which Linux reported
    /// them, since clients count on requests being answered in the order of their arrival.
    queue: Vec<Channel>,
    /// The connections that the guest has closed, and whose last bytes are still to be sent.
    lingering: BTreeSet<Channel>,
    /// Those whose bytes were last found waiting for a busy guest.
    with_unread: BTreeSet<Channel>,
    next_channel: Channel,
    /// The guest may not have heard of the connections from this one on.
    first_unannounced: Channel,
    refused_clients: u64,
    /// The failures of TLS that are still to be shown.
    pub(crate) complaints: BTreeSet<String>,
    buffer: Box<[u8]>,
    warn: fn(&str),
}

#[derive(Debug)]
struct Entrance {
    socket: TcpListener,
    has_outside_clients: bool,
    tls: Option<TlsServer>,
}

impl Network {
    pub(crate) fn new(given: Vec<Listener>, warn: fn(&str)) -> io::Result<Network> {
        let (poll, mut ports, mut listeners) = (Poll::new()?, Ports::default(), Vec::new());
        for Listener { socket, guest_port, has_outside_clients, tls } in given {
            ports.add_listener(socket.local_addr()?, guest_port);
            rustix::net::listen(&socket, BACKLOG)?;
            socket.set_nonblocking(true)?;
            let mut socket = TcpListener::from_std(socket);
            poll.registry().register(&mut socket, ANY_LISTENER, Interest::READABLE)?;
            listeners.push(Entrance { socket, has_outside_clients, tls });
        }
        Ok(Network {
            ports,
            poll,
            listeners,
            may_have_clients: false,
            connections: FxHashMap::default(),
            most_descriptors: claim_descriptors(),
            queue: Vec::new(),
            lingering: BTreeSet::new(),
            with_unread: BTreeSet::new(),
            next_channel: FIRST_CHANNEL,
            first_unannounced: FIRST_CHANNEL,
            refused_clients: 0,
            complaints: BTreeSet::new(),
            buffer: vec![0; LONGEST_MESSAGE].into(),
            warn,
        })
    }

    /// Lets another thread end a wait in [`collect`](Self::collect).
    pub(crate) fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.poll.registry(), WAKER)
    }

    /// Such a wait also ends when `file` gets room. One that cannot be watched is never full.
    pub(crate) fn watch_for_room(&self, file: BorrowedFd<'_>) {
        let source = &mut SourceFd(&file.as_raw_fd());
        _ = self.poll.registry().register(source, WAKER, Interest::WRITABLE);
    }

    pub(crate) fn is_listening(&self) -> bool {
        !self.listeners.is_empty()
    }

    pub(crate) fn can_bring_more(&self) -> bool {
        let is_alive =
            |one: &Connection| !one.input_has_ended || one.has_unsent() || one.owes_notice;
        self.is_listening() || !self.queue.is_empty() || self.connections.values().any(is_alive)
    }

    /// Waits up to `patience` for anything to happen. Each connection gives at most one message.
    pub(crate) fn collect(&mut self, patience: Duration, inbox: &mut Inbox) {
        self.note_unread(inbox);
        self.first_unannounced = self.next_channel;
        self.ports.settle(Instant::now(), self.warn);
        self.accept_clients(inbox);
        let is_idle = self.queue.is_empty() && inbox.is_empty();
        self.await_events(if is_idle { patience } else { Duration::ZERO });
        for channel in std::mem::take(&mut self.queue) {
            self.serve(channel, inbox);
        }
        self.drop_lingering(slow_peers::LINGER);
    }

    /// Bytes for a channel that is no open connection are dropped, which is no failure.
    pub(crate) fn send(&mut self, channel: Channel, bytes: &[u8], inbox: &mut Inbox) {
        let Some(connection) = self.connections.get_mut(&channel) else { return };
        connection.send(bytes);
        acknowledge(channel, connection, inbox);
        if connection.failure.is_some() {
            self.enqueue(channel);
        }
    }

    /// The peers whose bytes wait in `inbox` get a reset if the recorder is killed.
    pub(crate) fn note_unread(&mut self, inbox: &Inbox) {
        let before = std::mem::replace(&mut self.with_unread, inbox.channels().collect());
        for channel in before.symmetric_difference(&self.with_unread) {
            if let Some(connection) = self.connections.get_mut(channel) {
                connection.set_inbox_has_unread(self.with_unread.contains(channel));
            }
        }
    }

    /// Keeps replies moving while the guest does not wait for traffic.
    pub(crate) fn flush(&mut self) {
        let behind = self.connections.iter_mut().filter(|(_, one)| one.has_unsent());
        let flushed = behind.map(|(&channel, one)| {
            one.flush();
            (channel, one.output)
        });
        for (channel, output) in Vec::from_iter(flushed) {
            match output {
                Output::Closed => self.end_output(channel, output),
                // Its next turn tells the guest how it went.
                Output::Open | Output::ShutDown => self.enqueue(channel),
            }
        }
    }

    pub(crate) fn dial(
        &mut self,
        ticket: u32,
        peer: SocketAddr,
        local: Option<SocketAddr>,
        tls: Option<&TlsClient>,
        inbox: &mut Inbox,
    ) {
        let dialled = self.check_room(inbox.version).and_then(|()| match local {
            Some(local) => connect_from(local, peer),
            None => TcpStream::connect(peer),
        });
        let origin = Origin::Dialling { ticket };
        let add = |socket| self.add(socket, peer, origin, tls.map(TlsClient::session).transpose()?);
        if let Err(error) = dialled.and_then(add) {
            inbox.notify(Notice::Failed { ticket, reason: error.kind() });
        }
    }

    pub(crate) fn set_option(&mut self, channel: Channel, option: SocketOption) {
        if let Some(connection) = self.connections.get_mut(&channel) {
            connection.set_option(option);
        }
    }

    pub(crate) fn set_paused(&mut self, channel: Channel, is_paused: bool) {
        let Some(connection) = self.connections.get_mut(&channel) else { return };
        connection.is_paused = is_paused;
        if connection.wants_reading() {
            self.enqueue(channel);
        }
    }

    pub(crate) fn close(&mut self, channel: Channel) {
        self.connections.entry(channel).and_modify(Connection::note_all_read);
        self.end_output(channel, Output::Closed);
    }

    /// The bytes that the guest has sent still reach the peer.
    pub(crate) fn end_output(&mut self, channel: Channel, output: Output) {
        let Some(connection) = self.connections.get_mut(&channel) else { return };
        connection.end_output(output);
        if output == Output::Closed && connection.must_linger() {
            self.lingering.insert(channel);
        } else if output == Output::Closed {
            self.remove(channel);
        }
    }

    pub(crate) fn abort(&mut self, channel: Channel) {
        if let Some(connection) = self.remove(channel) {
            connection.reset();
        }
    }

    pub(crate) fn abort_where(&mut self, is_chosen: fn(&Connection) -> bool) {
        let chosen = self.connections.extract_if(|_, connection| is_chosen(connection));
        chosen.for_each(|(_, connection)| connection.reset());
    }

    /// Whether any client may be in the middle of a message.
    pub(crate) fn may_be_receiving(&self) -> bool {
        let mut clients = self.connections.values().filter(|one| one.is_live_client());
        clients.any(|one| !one.input_has_ended && one.waits_for_the_guest())
    }

    /// Frees the ports, since the guest is to end.
    pub(crate) fn wind_down(&mut self) {
        self.listeners.clear();
        self.connections.values_mut().for_each(Connection::note_guests_end);
    }

    pub(crate) fn close_all(&mut self) {
        self.wind_down();
        if let count @ 1.. = std::mem::take(&mut self.refused_clients) {
            (self.warn)(&format!("clients that were reset for too many connections: {count}"));
        }
        for channel in Vec::from_iter(self.connections.keys().copied()) {
            self.end_output(channel, Output::Closed);
        }
    }

    fn await_events(&mut self, patience: Duration) {
        let mut events = Events::with_capacity(MOST_EVENTS);
        // Only a signal makes it fail, and the caller comes back.
        _ = self.poll.poll(&mut events, Some(patience));
        for event in &events {
            self.may_have_clients |= event.token() == ANY_LISTENER;
            let channel = Channel(event.token().0 as u32);
            if let Some(connection) = self.connections.get_mut(&channel) {
                connection.note(event);
                self.enqueue(channel);
            }
        }
    }

    fn enqueue(&mut self, channel: Channel) {
        if let Some(connection) = self.connections.get_mut(&channel)
            && !std::mem::replace(&mut connection.is_queued, true)
        {
            self.queue.push(channel);
        }
    }

    /// A client of a port on which the guest does not listen yet is left waiting. One of a port that it
    /// has closed is reset, so that it can go elsewhere.
    fn accept_clients(&mut self, inbox: &mut Inbox) {
        if !std::mem::take(&mut self.may_have_clients) {
            return;
        }
        for index in 0..self.listeners.len() {
            if inbox.version == Version::Four && self.ports.is_closed(index) {
                let clients = (0..MOST_ACCEPTS).map(|_| self.listeners[index].socket.accept());
                let mut resets = clients.map(|it| it.map(|(socket, _)| reset_when_closed(&socket)));
                self.may_have_clients |= !resets.any(would_block);
                continue;
            }
            let guest_port = match inbox.version {
                Version::Four => self.ports.guest_port(index),
                Version::None | Version::One => Some(0),
            };
            let is_drained = guest_port.is_some_and(|guest_port| {
                let mut outcomes = (0..MOST_ACCEPTS).map(|_| self.accept(index, guest_port, inbox));
                outcomes.any(would_block)
            });
            self.may_have_clients |= !is_drained;
        }
    }

    fn accept(&mut self, listener: usize, guest_port: u16, inbox: &mut Inbox) -> io::Result<()> {
        let Entrance { ref socket, has_outside_clients: is_from_outside, ref tls } =
            self.listeners[listener];
        let (socket, peer) = socket.accept()?;
        if let Err(error) = self.check_room(inbox.version) {
            reset_when_closed(&socket);
            self.refused_clients += 1;
            return Err(error);
        }
        let ends = Ends { peer, local: socket.local_addr()? };
        let tls = tls.as_ref().map(TlsServer::session).transpose()?;
        let channel = self.add(socket, peer, Origin::Accepted, tls)?;
        let window = self.connections.get_mut(&channel).expect("it was added").renew_window();
        inbox.notify(Notice::Open { channel, ends, guest_port, window, is_from_outside });
        Ok(())
    }

    fn check_room(&self, version: Version) -> io::Result<()> {
        let limit = match version {
            Version::Four => MOST_CONNECTIONS_OF_A_SERVICE,
            Version::None | Version::One => MOST_CONNECTIONS,
        };
        let has_room = self.connections.len() < limit.min(self.most_descriptors)
            && self.next_channel < ARGUMENTS_CHANNEL;
        if has_room { Ok(()) } else { Err(ErrorKind::QuotaExceeded.into()) }
    }

    /// No channel is used twice.
    fn add(
        &mut self,
        mut socket: TcpStream,
        peer: SocketAddr,
        origin: Origin,
        tls: Option<Session>,
    ) -> io::Result<Channel> {
        let (channel, interest) = (self.next_channel, Interest::READABLE | Interest::WRITABLE);
        self.poll.registry().register(&mut socket, Token(channel.0 as usize), interest)?;
        self.connections.insert(channel, Connection::new(socket, peer, origin, tls));
        self.next_channel.0 += 1;
        Ok(channel)
    }

    fn remove(&mut self, channel: Channel) -> Option<Connection> {
        self.lingering.remove(&channel);
        let mut connection = self.connections.remove(&channel)?;
        if let Some(complaint) = connection.complaint.take() {
            let peer = match connection.origin {
                Origin::Accepted => "a client".into(),
                Origin::Dialling { .. } | Origin::Dialled => connection.peer.to_string(),
            };
            self.complaints.insert(format!("TLS with {peer} has failed: {complaint}"));
        }
        Some(connection)
    }

    fn serve(&mut self, channel: Channel, inbox: &mut Inbox) {
        let Some(connection) = self.connections.get_mut(&channel) else { return };
        connection.is_queued = false;
        if let Origin::Dialling { ticket } = connection.origin {
            match connection.ends() {
                Ok(Some(ends)) => {
                    let window = connection.renew_window();
                    inbox.notify(Notice::Connected { channel, ends, ticket, window });
                }
                Ok(None) => return,
                Err(error) => {
                    inbox.notify(Notice::Failed { ticket, reason: error.kind() });
                    return self.abort(channel);
                }
            }
            connection.origin = Origin::Dialled;
        }
        connection.flush();
        if connection.output == Output::Closed {
            // As on Linux, a peer learns by a reset that nobody will read what it sends.
            return match connection.has_unwanted_input() {
                true => self.abort(channel),
                false => self.end_output(channel, Output::Closed),
            };
        }
        acknowledge(channel, connection, inbox);
        // Without the notice `broken`, a guest learns of a failure only after the last input.
        connection.is_paused &= connection.failure.is_none() || inbox.version == Version::Four;
        self.pass_input_on(channel, inbox);
        self.report_failure(channel, inbox);
    }

    fn pass_input_on(&mut self, channel: Channel, inbox: &mut Inbox) {
        let is_wanted = |one: &&mut Connection| one.wants_reading();
        let Some(connection) = self.connections.get_mut(&channel).filter(is_wanted) else { return };
        match connection.read(&mut self.buffer) {
            Some(Input::Bytes(bytes)) => {
                inbox.push(channel, bytes);
                if connection.wants_reading() {
                    self.enqueue(channel);
                }
            }
            // This guest is asking for more, so it has answered all that the client sent.
            Some(Input::CleanEnd) if inbox.version == Version::None => {
                self.end_output(channel, Output::Closed);
            }
            Some(Input::CleanEnd) => inbox.notify(Notice::Eof(channel)),
            None => {}
        }
    }

    /// The guest first gets all that the peer had sent, unless it has paused that.
    fn report_failure(&mut self, channel: Channel, inbox: &mut Inbox) {
        let Some(connection) = self.connections.get_mut(&channel) else { return };
        let Some(failure) = connection.failure else { return };
        if connection.input_has_ended {
            self.abort(channel);
            inbox.notify(match failure {
                ErrorKind::TimedOut => Notice::TimedOut(channel),
                _ => Notice::Reset(channel),
            });
        } else if connection.is_paused && !connection.guest_knows_of_failure {
            connection.guest_knows_of_failure = true;
            inbox.notify(Notice::Broken(channel));
        }
    }
}

fn would_block(outcome: io::Result<()>) -> bool {
    outcome.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

fn connect_from(local: SocketAddr, peer: SocketAddr) -> io::Result<TcpStream> {
    let family = if peer.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    sockopt::set_socket_reuseaddr(&socket, local.port() != 0)?;
    rustix::net::bind(&socket, &local)?;
    match rustix::net::connect(&socket, &peer) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(TcpStream::from_std(socket.into())),
        Err(error) => Err(error.into()),
    }
}

/// Raises the limit of open files as far as it goes, and gives the connections' share.
fn claim_descriptors() -> usize {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let all = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |all| all as usize);
    all - RECORDER_DESCRIPTORS.min(all / 2)
}

/// Bytes that only the recorder holds are lost with it. So the guest's window opens only while the
/// socket can take all of it.
fn acknowledge(channel: Channel, connection: &mut Connection, inbox: &mut Inbox) {
    let is_due = inbox.version == Version::Four && connection.is_due_for_notice();
    connection.owes_notice = is_due && !connection.socket_has_room();
    if is_due && !connection.owes_notice {
        let count = std::mem::take(&mut connection.unacknowledged);
        inbox.notify(Notice::Sent { channel, count, window: connection.renew_window() });
    }
}
