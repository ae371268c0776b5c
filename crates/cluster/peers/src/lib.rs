//! Which nodes a cluster has, and the gRPC links between them.
//!
//! A node knows only of the members that its work involves, connects only to those that it has
//! something to say to, and hangs up when idle. Nothing here knows what the engines' messages mean.

mod dial;
mod links;
mod pieces;
mod roster;
mod server;

#[allow(
    unreachable_pub,
    missing_debug_implementations,
    clippy::too_many_lines,
    reason = "generated code"
)]
mod wire {
    tonic::include_proto!("contrail.v1");
}

use std::fmt;

use serde::{Deserialize, Serialize};

pub use crate::dial::{Dialer, Following};
pub use crate::links::{Links, QUEUED_BYTES_MAX, Traffic};
pub use crate::pieces::Piece;
pub use crate::roster::{LEASE_LIFE, Member, MemberSize, Roster, Turnout};
pub use crate::server::{Host, serve};

/// What to tell an operator whose cluster has nodes from before and after release 0.4.0.
pub const UPGRADE_ADVICE: &str = "Nodes of 0.3.0 and earlier cannot serve beside later ones: stop \
    every node, upgrade them all, and then start them. Recorders keep their runs meanwhile.";

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// Nodes before 0.4.0 do not send this header.
const RELEASE: &str = "contrail-release";
const TO: &str = "contrail-to";
const FROM: &str = "contrail-from";
const ADDRESS: &str = "contrail-address";
const EDITION: &str = "contrail-edition";
/// HTTP/2 windows. A connection's is so much larger that stalled streams cannot block the rest.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

/// Names one start of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u64);

/// A process, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub id: PeerId,
    /// `host:port`
    pub address: String,
}

/// A call that failed. [`Roster::is_dead`] tells whether the peer is known to be gone.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

impl PeerId {
    /// Its first two bytes come from the node's name, and the rest from chance. So a node that
    /// starts again is asked about the recordings that its disk has cached.
    pub fn fresh(name: &str) -> PeerId {
        let mut bytes: [u8; 8] = rand::random();
        bytes[..2].copy_from_slice(&blake3::hash(name.as_bytes()).as_bytes()[..2]);
        PeerId(u64::from_be_bytes(bytes))
    }

    /// The same for every process of one name.
    pub fn name_hash(self) -> u16 {
        (self.0 >> 48) as u16
    }

    fn bucket(self) -> u8 {
        self.0.to_be_bytes()[0]
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl wire::Json {
    fn of(value: &impl Serialize) -> wire::Json {
        wire::Json { text: serde_json::to_vec(value).expect("the API's types are JSON").into() }
    }

    fn read<T: serde::de::DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(&self.text)
            .map_err(|error| Error(format!("a peer's reply is unreadable: {error}")))
    }
}
