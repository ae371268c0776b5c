//! The recorder's end of the control protocol, which `guests/kit/PROTOCOL.md` defines.
//!
//! Requests are ordinary outputs and notices are ordinary inputs, so they are recorded and replayed
//! like any other event.

use std::{fmt, io::ErrorKind, net::SocketAddr, time::Duration};

use contrail_machine::{Channel, Time};

/// What a guest has asked for with `start`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Version {
    /// The guest sees only its clients' bytes.
    #[default]
    None,
    /// It also hears of its connections, and gets timeouts. It has no files.
    One,
    Four,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Request<'a> {
    Start(Version),
    /// The next `recv` gets [`Notice::Timer`] if nothing else comes within this time.
    Wait(Duration),
    /// [`Notice::Alarm`] comes at this time, whatever comes before.
    Alarm(Time),
    Listen(u16),
    Unlisten(u16),
    Connect {
        ticket: u32,
        address: SocketAddr,
        /// Where to dial from, if the guest has bound its socket.
        local: Option<SocketAddr>,
    },
    Option(Channel, SocketOption),
    Close(Channel),
    /// The peer is to get a reset.
    Abort(Channel),
    /// The guest will send no more on this connection.
    Shutdown(Channel),
    /// The guest has enough unread bytes of this channel for now.
    Pause(Channel),
    Resume(Channel),
    /// The guest wants the contents of a file.
    Read(Channel),
    /// The guest's kernel has refused its program a change to this path.
    ReadOnly(&'a str),
    Unsupported(&'a str),
}

/// The options that take effect on the real socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SocketOption {
    KeepAlive(bool),
    KeepIdle(Duration),
    KeepInterval(Duration),
    KeepCount(u32),
    UserTimeout {
        milliseconds: u32,
    },
    ResetOnClose(bool),
    /// Whether the guest holds bytes that its program has not read.
    Unread(bool),
}

#[derive(Debug)]
pub(crate) enum Notice {
    Open {
        channel: Channel,
        ends: Ends,
        guest_port: u16,
        window: usize,
        is_from_outside: bool,
    },
    Connected {
        channel: Channel,
        ends: Ends,
        ticket: u32,
        window: usize,
    },
    Failed {
        ticket: u32,
        reason: ErrorKind,
    },
    /// The other side will send no more.
    Eof(Channel),
    /// The connection is gone, or the file cannot be read.
    Reset(Channel),
    /// The connection is gone, since its peer did not answer.
    TimedOut(Channel),
    /// Nothing more can be sent on a paused connection. Its remaining input ends with a reset.
    Broken(Channel),
    /// This many more of the guest's bytes have left the recorder, and a `window` of further ones can.
    Sent {
        channel: Channel,
        count: usize,
        window: usize,
    },
    /// This many messages follow at once.
    Ready(usize),
    /// The answer to a change of a file: a count of bytes, or Linux's number of an error.
    Changed(Result<usize, i32>),
    /// The same for a write to standard output or error. If that `is_full`, [`Notice::Room`] follows.
    Printed {
        outcome: Result<usize, i32>,
        is_full: bool,
    },
    Room(Channel),
    Timer,
    Alarm,
    /// The wall clock is now this many nanoseconds ahead of the guest's readings.
    Clock(i64),
    /// The recorder has been told to stop, and will read from no peer again.
    Stop,
}

/// The real addresses of a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ends {
    pub(crate) peer: SocketAddr,
    pub(crate) local: SocketAddr,
}

impl Request<'_> {
    /// A guest is not trusted, and a line that is no request is only recorded.
    pub(crate) fn parse(line: &str) -> Option<Request<'_>> {
        let (verb, rest) = line.split_once(' ')?;
        let channel = || rest.parse().ok().map(Channel);
        Some(match verb {
            "start" if rest == "1" => Request::Start(Version::One),
            "start" if rest == "4" => Request::Start(Version::Four),
            "wait" => Request::Wait(Duration::from_nanos(rest.parse().ok()?)),
            "alarm" => Request::Alarm(Time(rest.parse().ok()?)),
            "listen" => Request::Listen(rest.parse().ok()?),
            "unlisten" => Request::Unlisten(rest.parse().ok()?),
            "connect" => {
                let words = Vec::from_iter(rest.split(' '));
                let address = |index: usize| {
                    let (host, port) = (words.get(index)?, words.get(index + 1)?);
                    Some(SocketAddr::new(host.parse().ok()?, port.parse().ok()?))
                };
                let ticket = words[0].parse().ok()?;
                Request::Connect { ticket, address: address(1)?, local: address(3) }
            }
            "option" => {
                let (channel, option) = rest.split_once(' ')?;
                Request::Option(Channel(channel.parse().ok()?), SocketOption::parse(option)?)
            }
            "abort" => Request::Abort(channel()?),
            "close" => Request::Close(channel()?),
            "shutdown" => Request::Shutdown(channel()?),
            "pause" => Request::Pause(channel()?),
            "resume" => Request::Resume(channel()?),
            "read" => Request::Read(channel()?),
            "read-only" => Request::ReadOnly(rest),
            "unsupported" => Request::Unsupported(rest),
            _ => return None,
        })
    }
}

impl SocketOption {
    fn parse(text: &str) -> Option<SocketOption> {
        let (name, value) = text.split_once(' ')?;
        let value: u32 = value.parse().ok()?;
        Some(match name {
            "keep-alive" => SocketOption::KeepAlive(value != 0),
            "keep-idle" => SocketOption::KeepIdle(Duration::from_secs(value.into())),
            "keep-interval" => SocketOption::KeepInterval(Duration::from_secs(value.into())),
            "keep-count" => SocketOption::KeepCount(value),
            "reset-on-close" => SocketOption::ResetOnClose(value != 0),
            "unread" => SocketOption::Unread(value != 0),
            "user-timeout" => SocketOption::UserTimeout { milliseconds: value },
            _ => return None,
        })
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Notice::Open { channel, ends, guest_port, window, is_from_outside } => {
                let origin = if *is_from_outside { " outside" } else { "" };
                write!(formatter, "open {channel} {ends} {guest_port} {window}{origin}")
            }
            Notice::Connected { channel, ends, ticket, window } => {
                write!(formatter, "connected {channel} {ends} {ticket} {window}")
            }
            Notice::Failed { ticket, reason } => {
                let reason = match reason {
                    ErrorKind::PermissionDenied => "forbidden",
                    ErrorKind::ConnectionRefused => "refused",
                    ErrorKind::TimedOut => "timeout",
                    ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable => "unavailable",
                    _ => "unreachable",
                };
                write!(formatter, "failed {ticket} {reason}")
            }
            Notice::Eof(channel) => write!(formatter, "eof {channel}"),
            Notice::Reset(channel) => write!(formatter, "reset {channel}"),
            Notice::TimedOut(channel) => write!(formatter, "reset {channel} timeout"),
            Notice::Broken(channel) => write!(formatter, "broken {channel}"),
            Notice::Sent { channel, count, window } => {
                write!(formatter, "sent {channel} {count} {window}")
            }
            Notice::Ready(count) => write!(formatter, "ready {count}"),
            Notice::Changed(Ok(count)) => write!(formatter, "done {count}"),
            Notice::Changed(Err(number)) => write!(formatter, "error {number}"),
            Notice::Printed { outcome, is_full } => {
                let state = if *is_full { " full" } else { "" };
                write!(formatter, "{}{state}", Notice::Changed(*outcome))
            }
            Notice::Room(channel) => write!(formatter, "room {channel}"),
            Notice::Timer => write!(formatter, "timer"),
            Notice::Alarm => write!(formatter, "alarm"),
            Notice::Clock(lead) => write!(formatter, "clock {lead}"),
            Notice::Stop => write!(formatter, "stop"),
        }
    }
}

impl fmt::Display for Ends {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Both ends must spell an address alike, though one may see IPv4 through an IPv6 socket.
        let [peer, local] = [self.peer, self.local].map(|end| end.ip().to_canonical());
        write!(formatter, "{peer} {} {local} {}", self.peer.port(), self.local.port())
    }
}
