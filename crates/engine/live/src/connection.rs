//! One TCP connection, and the guest's bytes that its peer has not yet taken.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr},
    time::{Duration, Instant},
};

use mio::{event::Event, net::TcpStream};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    net::sockopt,
};
use socket2::SockRef;

use crate::{
    control::{Ends, SocketOption},
    tls::Session,
};

/// A guest that sends more than this ahead of a peer is made to wait.
const MOST_UNSENT_BYTES: usize = 4 << 20;
/// A guest hears of its bytes at the latest when this many have been sent.
const MOST_UNACKNOWLEDGED_BYTES: usize = 128 << 10;
/// Linux charges a socket's buffer for each segment's `sk_buff` and headers too, which take up to
/// 1,280 bytes on common kernels.
const SEGMENT_OVERHEAD_BYTES: usize = 1536;
/// A TLS server sends its session tickets one round trip after the handshake, if it sends any.
const TICKET_PATIENCE: Duration = Duration::from_secs(2);
/// It sends one right after the other.
const TICKETS_SPAN: Duration = Duration::from_millis(50);

/// Dropping it closes it. Its peer gets a reset, and not a clean end, if any bytes were still unsent.
#[derive(Debug)]
pub(crate) struct Connection {
    socket: TcpStream,
    tls: Option<Box<Session>>,
    /// Its end may be that of the guest, and not of a message, so TLS must not vouch for it.
    may_be_cut: bool,
    /// It is to a TLS server that has sent no text yet. Such a server may still send its session tickets, to
    /// which a closed socket would answer with a reset, and drop the bytes that it holds.
    expects_tickets: bool,
    /// What the peer has done wrong in TLS, until the user has been told.
    pub(crate) complaint: Option<String>,
    pub(crate) peer: SocketAddr,
    pub(crate) origin: Origin,
    /// Whether it is in line to be served.
    pub(crate) is_queued: bool,
    may_have_input: bool,
    pub(crate) input_has_ended: bool,
    pub(crate) is_paused: bool,
    /// The guest has sent nothing since the peer's last bytes.
    is_unanswered: bool,
    /// It is a client to which the guest has neither sent anything nor ended its output.
    is_unserved: bool,
    pub(crate) output: Output,
    /// The guest wants a reset even if every byte is sent.
    resets_on_close: bool,
    /// The guest holds bytes that its program has not read.
    guest_has_unread: bool,
    /// Bytes of it wait for a guest that is busy.
    inbox_has_unread: bool,
    /// Why nothing more can be sent. What had arrived by then can still be read.
    pub(crate) failure: Option<ErrorKind>,
    pub(crate) guest_knows_of_failure: bool,
    /// Bytes that were written, and that the guest has not been told of.
    pub(crate) unacknowledged: usize,
    /// What the guest was last told that it may send.
    window: usize,
    /// The guest will be told of them once the socket has room.
    pub(crate) owes_notice: bool,
    unsent: VecDeque<u8>,
    /// When `unsent` last shrank or stopped being empty, or the guest ended its output with nothing unsent.
    progressed_at: Instant,
    /// How long it has kept other clients waiting, since it last caught up.
    pub(crate) stalled: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Accepted,
    /// `ticket` is the guest's name for its request.
    Dialling {
        ticket: u32,
    },
    Dialled,
}

/// What is to happen once every byte is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Output {
    Open,
    ShutDown,
    Closed,
}

#[derive(Debug)]
pub(crate) enum Input<'a> {
    Bytes(&'a [u8]),
    /// The peer itself has said that it will send no more.
    CleanEnd,
}

impl Connection {
    pub(crate) fn new(
        socket: TcpStream,
        peer: SocketAddr,
        origin: Origin,
        tls: Option<Session>,
    ) -> Connection {
        _ = socket.set_nodelay(true);
        // With the host's own mark, the socket might refuse bytes for which its buffer has room.
        _ = SockRef::from(&socket).set_tcp_notsent_lowat(i32::MAX as u32);
        let is_unserved = origin == Origin::Accepted;
        if is_unserved {
            reset_when_closed(&socket);
        }
        Connection {
            socket,
            expects_tickets: tls.is_some() && origin != Origin::Accepted,
            tls: tls.map(Box::new),
            may_be_cut: false,
            complaint: None,
            peer,
            origin,
            is_queued: false,
            may_have_input: false,
            input_has_ended: false,
            is_paused: false,
            is_unanswered: false,
            is_unserved,
            output: Output::Open,
            resets_on_close: false,
            guest_has_unread: false,
            inbox_has_unread: false,
            failure: None,
            guest_knows_of_failure: false,
            unacknowledged: 0,
            window: usize::MAX,
            owes_notice: false,
            unsent: VecDeque::new(),
            progressed_at: Instant::now(),
            stalled: Duration::ZERO,
        }
    }

    pub(crate) fn note(&mut self, event: &Event) {
        self.may_have_input |= event.is_readable() || event.is_read_closed() || event.is_error();
        if event.is_error()
            && let Ok(Some(error)) = self.socket.take_error()
        {
            self.fail(&error);
        }
    }

    /// `None` while it is still being dialled, which includes a handshake.
    pub(crate) fn ends(&mut self) -> io::Result<Option<Ends>> {
        if self.tls.is_some() && self.socket.peer_addr().is_ok() {
            self.flush();
        }
        if self.tls.as_ref().is_some_and(|tls| tls.is_handshaking()) {
            return self.failure.map_or(Ok(None), |failure| Err(failure.into()));
        }
        let peer = match (self.failure, self.socket.peer_addr()) {
            // Only a connection that was made can be reset.
            (Some(ErrorKind::ConnectionReset | ErrorKind::BrokenPipe), _) => self.peer,
            (Some(failure), _) => return Err(failure.into()),
            (None, Err(error)) if error.kind() == ErrorKind::NotConnected => return Ok(None),
            (None, peer) => peer?,
        };
        Ok(Some(Ends { peer, local: self.socket.local_addr()? }))
    }

    pub(crate) fn set_option(&mut self, option: SocketOption) {
        let socket = &self.socket;
        // The guest has refused the values that Linux does.
        _ = match option {
            SocketOption::KeepAlive(is_on) => sockopt::set_socket_keepalive(socket, is_on),
            SocketOption::KeepIdle(span) => sockopt::set_tcp_keepidle(socket, span),
            SocketOption::KeepInterval(span) => sockopt::set_tcp_keepintvl(socket, span),
            SocketOption::KeepCount(count) => sockopt::set_tcp_keepcnt(socket, count),
            SocketOption::UserTimeout { milliseconds } => {
                sockopt::set_tcp_user_timeout(socket, milliseconds)
            }
            SocketOption::ResetOnClose(is_on) => {
                self.resets_on_close = is_on;
                return self.choose_how_to_close();
            }
            SocketOption::Unread(has_unread) => {
                self.guest_has_unread = has_unread;
                return self.choose_how_to_close();
            }
        };
    }

    pub(crate) fn set_inbox_has_unread(&mut self, has_unread: bool) {
        if std::mem::replace(&mut self.inbox_has_unread, has_unread) != has_unread {
            self.choose_how_to_close();
        }
    }

    pub(crate) fn wants_reading(&self) -> bool {
        self.may_have_input && !self.input_has_ended && !self.is_paused
    }

    /// Whether the host holds bytes from the peer.
    pub(crate) fn has_input(&self) -> bool {
        self.may_have_input && self.socket.peek(&mut [0]).is_ok_and(|count| count > 0)
    }

    /// Whether the peer has sent bytes that a guest which has closed it will never read.
    pub(crate) fn has_unwanted_input(&mut self) -> bool {
        match &mut self.tls {
            // TLS has messages of its own.
            Some(tls) => {
                let outcome = tls.read(&self.socket, &mut [0]).map_err(|error| error.kind());
                self.expects_tickets &= outcome == Err(ErrorKind::WouldBlock);
                outcome.is_ok_and(|count| count > 0)
            }
            None => self.has_input(),
        }
    }

    /// Whether its peer could be served, if the guest were free.
    pub(crate) fn is_live_client(&self) -> bool {
        self.origin == Origin::Accepted && self.output != Output::Closed && self.failure.is_none()
    }

    /// Whether it is a client to which the guest could have sent more.
    pub(crate) fn is_unfinished_client(&self) -> bool {
        self.origin == Origin::Accepted && self.output == Output::Open
    }

    pub(crate) fn is_unserved(&self) -> bool {
        self.is_unserved
    }

    pub(crate) fn waits_for_the_guest(&self) -> bool {
        self.is_unanswered || self.is_paused || self.has_input()
    }

    /// `None` if nothing has come, or if the input has ended in a failure.
    pub(crate) fn read<'a>(&mut self, buffer: &'a mut [u8]) -> Option<Input<'a>> {
        // Only `WouldBlock` shows that the socket is empty. A read also stops short at urgent data,
        // and Linux raises no further event for the rest.
        let mut length = 0;
        while length < buffer.len() {
            let outcome = match &mut self.tls {
                Some(tls) => tls.read(&self.socket, &mut buffer[length..]),
                None => self.socket.read(&mut buffer[length..]),
            };
            match outcome {
                Ok(count @ 1..) => length += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.may_have_input = false;
                    break;
                }
                outcome => {
                    if let Err(error) = &outcome {
                        self.fail(error);
                    }
                    // The next call finds the end again, once the guest has had these bytes.
                    if length > 0 {
                        break;
                    }
                    self.input_has_ended = true;
                    // Linux tells of a failure once, and reads give 0 from then on. It says
                    // `BrokenPipe` for a reset that came after a clean end.
                    let is_clean = matches!(self.failure, None | Some(ErrorKind::BrokenPipe));
                    return (outcome.is_ok() && is_clean).then_some(Input::CleanEnd);
                }
            }
        }
        self.is_unanswered |= length > 0;
        self.expects_tickets &= length == 0;
        (length > 0).then_some(Input::Bytes(&buffer[..length]))
    }

    pub(crate) fn has_unsent(&self) -> bool {
        let is_encrypting = self.tls.as_ref().is_some_and(|tls| tls.has_unsent());
        !self.unsent.is_empty() || is_encrypting && self.failure.is_none()
    }

    /// Whether its socket must stay open, though the guest has closed it.
    pub(crate) fn must_linger(&self) -> bool {
        self.has_unsent() || self.awaits_tickets(TICKET_PATIENCE)
    }

    /// Whether tickets may still come, if the server has `patience` for them from the guest's last bytes on.
    pub(crate) fn awaits_tickets(&self, patience: Duration) -> bool {
        let first_came = self.tls.as_ref().and_then(|tls| tls.first_record_at());
        self.expects_tickets
            && !self.input_has_ended
            && self.failure.is_none()
            && self.progressed_at.elapsed() < patience.min(TICKET_PATIENCE)
            && first_came.is_none_or(|at| at.elapsed() < TICKETS_SPAN)
    }

    pub(crate) fn give_up_tickets(&mut self) {
        self.expects_tickets = false;
    }

    /// Whether a third of the socket's buffer is free. If not, an event will say when it is.
    pub(crate) fn socket_has_room(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
    }

    /// How many bytes a socket that has room is sure to take, since Linux counts its own overhead too.
    pub(crate) fn renew_window(&mut self) -> usize {
        let socket = SockRef::from(&self.socket);
        let buffer = socket.send_buffer_size().unwrap_or(0);
        // A peer with a small window makes the segments small.
        let segment = socket.tcp_mss().unwrap_or(0) as usize;
        let segments = buffer / 3 / (segment + SEGMENT_OVERHEAD_BYTES);
        // A socket that has any room takes one segment.
        self.window = (segments.max(1) * segment).min(buffer / 4).max(1);
        self.window
    }

    pub(crate) fn is_due_for_notice(&self) -> bool {
        self.unacknowledged >= MOST_UNACKNOWLEDGED_BYTES.min(self.window / 2)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.unsent.len() > MOST_UNSENT_BYTES
    }

    /// Whether its peer has, for so long, taken none of the bytes that wait for it.
    pub(crate) fn is_stuck_for(&mut self, span: Duration) -> bool {
        let seems_stuck = |it: &Connection| it.has_unsent() && it.progressed_at.elapsed() >= span;
        // Linux raises no event until the peer has taken a third of the socket's buffer.
        if seems_stuck(self) {
            self.flush();
        }
        seems_stuck(self)
    }

    /// Keeps what the socket does not take at once.
    pub(crate) fn send(&mut self, mut bytes: &[u8]) {
        if self.output != Output::Open || self.failure.is_some() {
            return;
        }
        self.is_unanswered = false;
        self.note_served();
        if self.unsent.is_empty() {
            let written = match write_some(&self.socket, &mut self.tls, bytes) {
                Ok(written) => written,
                Err(error) => return self.fail(&error),
            };
            self.unacknowledged += written;
            bytes = &bytes[written..];
            self.unsent.extend(bytes);
            if self.has_unsent() {
                self.progressed_at = Instant::now();
                self.choose_how_to_close();
            }
        } else {
            self.unsent.extend(bytes);
        }
    }

    fn note_served(&mut self) {
        if std::mem::take(&mut self.is_unserved) {
            self.choose_how_to_close();
        }
    }

    /// Linux is told beforehand, so that the choice holds even if the recorder is killed.
    fn choose_how_to_close(&self) {
        let has_unread = self.guest_has_unread || self.inbox_has_unread;
        let resets = self.resets_on_close || self.is_unserved || has_unread || self.has_unsent();
        _ = sockopt::set_socket_linger(&self.socket, resets.then_some(Duration::ZERO));
    }

    pub(crate) fn flush(&mut self) {
        let was_behind = self.has_unsent();
        if let (Some(tls), None) = (&mut self.tls, self.failure) {
            // The handshake's last read can take text out of the socket too, for which no event then comes.
            self.may_have_input |= tls.is_handshaking();
            if let Err(error) = tls.advance(&self.socket) {
                return self.fail(&error);
            }
        }
        if !was_behind {
            return;
        }
        while !self.unsent.is_empty() {
            let written = match write_some(&self.socket, &mut self.tls, self.unsent.as_slices().0) {
                Ok(0) => return,
                Ok(written) => written,
                Err(error) => return self.fail(&error),
            };
            self.unsent.drain(..written);
            self.unacknowledged += written;
            self.progressed_at = Instant::now();
        }
        (self.unsent, self.stalled) = Default::default();
        self.choose_how_to_close();
        self.end_output(self.output);
    }

    pub(crate) fn end_output(&mut self, output: Output) {
        self.note_served();
        if self.output < output && !self.has_unsent() {
            self.progressed_at = Instant::now();
        }
        self.output = self.output.max(output);
        if self.output != Output::Open
            && self.unsent.is_empty()
            && self.failure.is_none()
            && let Some(tls) = &mut self.tls
        {
            match if self.may_be_cut { Ok(()) } else { tls.end(&self.socket) } {
                Ok(()) => self.choose_how_to_close(),
                Err(error) => self.fail(&error),
            }
        }
        let stays_open =
            self.output == Output::ShutDown || self.output == Output::Closed && self.must_linger();
        if stays_open && !self.has_unsent() && self.failure.is_none() {
            _ = self.socket.shutdown(Shutdown::Write);
        }
    }

    /// The guest is about to end, or has.
    pub(crate) fn note_guests_end(&mut self) {
        self.may_be_cut |= self.output == Output::Open;
    }

    /// For a guest that closes it. If its program had left bytes unread, it would abort instead.
    pub(crate) fn note_all_read(&mut self) {
        if self.guest_has_unread || self.inbox_has_unread {
            (self.guest_has_unread, self.inbox_has_unread) = (false, false);
            self.choose_how_to_close();
        }
    }

    pub(crate) fn reset(self) {
        reset_when_closed(&self.socket);
    }

    fn fail(&mut self, error: &io::Error) {
        if error.kind() == ErrorKind::InvalidData && self.failure.is_none() {
            self.complaint = Some(error.to_string());
            // Nothing that follows can be trusted.
            self.input_has_ended = true;
        }
        self.failure.get_or_insert(error.kind());
        self.unsent = VecDeque::new();
        self.may_have_input = true;
    }
}

pub(crate) fn reset_when_closed(socket: &TcpStream) {
    _ = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
}

/// Writes until the socket is full, after which it will raise an event when it has room.
fn write_some(
    mut socket: &TcpStream,
    tls: &mut Option<Box<Session>>,
    bytes: &[u8],
) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        let outcome = match tls {
            Some(tls) => tls.write(socket, &bytes[written..]),
            None => socket.write(&bytes[written..]),
        };
        match outcome {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            count => written += count?,
        }
    }
    Ok(written)
}

#[cfg(test)]
mod tls_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_has_caught_up_is_forgiven_its_pauses() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, peer) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut connection =
            Connection::new(TcpStream::from_std(socket), peer, Origin::Accepted, None);
        while !connection.is_full() {
            connection.send(&[0; 1 << 16]);
        }
        connection.stalled = Duration::from_secs(1);
        while connection.has_unsent() {
            assert_ne!(client.read(&mut [0; 1 << 16]).unwrap(), 0);
            connection.flush();
            assert_eq!(connection.stalled.is_zero(), !connection.has_unsent());
        }
    }
}
