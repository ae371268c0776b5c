//! The control channel, on which a guest learns of connections and timeouts.
//!
//! Requests are ordinary outputs and notices are ordinary inputs, so they are recorded and replayed
//! like any other event. `guests/kit/README.md` defines them, and `guests/kit/posix/streams.c` is
//! the other end.

use std::{fmt, net::SocketAddr, time::Duration};

use contrail_machine::{Channel, RANDOM_CHANNEL};

/// The highest channel that traffic may use.
pub const CONTROL_CHANNEL: Channel = Channel(RANDOM_CHANNEL.0 - 1);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Request {
    /// The guest wants notices, and will close its own connections.
    Start,
    /// The next `recv` gets [`Notice::Timer`] if nothing else comes within this time.
    Wait(Duration),
    Close(Channel),
    /// The guest will send no more on this connection.
    Shutdown(Channel),
    /// The guest has enough unread bytes of this channel for now.
    Pause(Channel),
    Resume(Channel),
}

#[derive(Debug)]
pub(crate) enum Notice {
    Open(Channel, SocketAddr),
    /// The other side will send no more.
    Eof(Channel),
    /// A `send` failed, and the connection is gone.
    Reset(Channel),
    Timer,
}

impl Request {
    /// A guest is not trusted, and a line that is no request is only recorded.
    pub(crate) fn parse(line: &str) -> Option<Request> {
        let (verb, number) = line.split_once(' ')?;
        let channel = || number.parse().ok().map(Channel);
        Some(match verb {
            "start" if number == "1" => Request::Start,
            "wait" => Request::Wait(Duration::from_nanos(number.parse().ok()?)),
            "close" => Request::Close(channel()?),
            "shutdown" => Request::Shutdown(channel()?),
            "pause" => Request::Pause(channel()?),
            "resume" => Request::Resume(channel()?),
            _ => return None,
        })
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Notice::Open(channel, peer) => {
                writeln!(formatter, "open {} {} {}", channel.0, peer.ip(), peer.port())
            }
            Notice::Eof(channel) => writeln!(formatter, "eof {}", channel.0),
            Notice::Reset(channel) => writeln!(formatter, "reset {}", channel.0),
            Notice::Timer => writeln!(formatter, "timer"),
        }
    }
}
