//! Keeps a live run on the recorder's disk until the cluster has acknowledged it.
//!
//! A recorder writes to a [`Spool`], and never waits for the cluster. A [`Sender`] uploads from the
//! spool. A spool whose recorder has gone is a *leftover*, which any later process can send.
//! `FORMAT.md` describes the files.

mod address;
mod address_file;
mod awaited_store;
mod backlog;
mod ledger;
mod leftovers;
mod lengths;
mod mending;
mod saves;
mod sender;
mod spool;
mod succession;
mod transfer;
mod uptime;

use std::{env, io, path::PathBuf};

use contrail_api::ErrorCode;
use contrail_machine::InstructionCount;
use contrail_recording::ChunkHash;

pub use address::{Address, Login};
pub use awaited_store::AwaitedStore;
pub use leftovers::{foreign_spools, keep_sending_leftovers, leftovers, send_leftover};
pub use mending::restore_checkpoints;
pub use saves::recording_store;
pub use sender::{Report, Sender};
pub use spool::Spool;
pub use succession::Succession;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] contrail_client::Error),
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error("a recorder or an upload that is still running has this spool, and sends it itself")]
    InUse,
    #[error("its file `lock` is missing; once its recorder has gone, make an empty one")]
    NoLock,
    #[error("its file `manifest` is missing, and its chunks cannot be read without that")]
    NoManifest,
    #[error("its file `spool.json`, which says where it is to go, is lost or damaged: {0}")]
    NoAddress(io::Error),
    #[error(
        "its file `spool.json` is lost or damaged, so nothing says which run on the cluster it \
         continues. It can be sent once the `chunks` of a download of that run have been added to its own"
    )]
    UnknownStart,
    #[error(
        "the disk has lost or damaged {}. The cluster has the first {saved} instructions of the run, \
         and the rest stays in the spool",
        chunk.name()
    )]
    Damaged { chunk: ChunkHash, saved: InstructionCount },
    #[error("the cluster's store has lost or damaged {} each time that it was sent", .0.name())]
    NotStored(ChunkHash),
    #[error("the run was recorded for another cluster, that of {}", .0.display())]
    OtherCluster(PathBuf),
    #[error("the run was recorded for the user {meant}, and the token is that of {actual}")]
    OtherUser { meant: String, actual: String },
    #[error("the run was recorded with another token, and the cluster never said whose that was")]
    UnknownUser,
    #[error(
        "the cluster no longer has the start of this run: it was deleted, or has expired. The rest \
         can be sent once the `chunks` of a copy of the run have been added to those of the spool"
    )]
    StartIsGone,
}

impl Error {
    /// Whether the spool is sound, but is for another cluster or user to receive.
    pub fn is_for_another(&self) -> bool {
        matches!(self, Error::OtherCluster(_) | Error::OtherUser { .. })
    }

    /// Whether the spool seems to lack a sound copy of a chunk that the cluster needs.
    pub(crate) fn is_of_lost_chunk(&self) -> bool {
        use contrail_client::Error::Recording;
        let Error::Client(error) = self else { return false };
        matches!(error, Recording(contrail_recording::Error::Damaged { .. }))
            || error.code() == Some(ErrorCode::IncompleteUpload)
    }

    /// Whether the token does not speak for the spool's user, so that no heartbeat is heard either.
    pub(crate) fn is_of_token(&self) -> bool {
        match self {
            Error::Client(error) => {
                matches!(error.code(), Some(ErrorCode::Unauthenticated | ErrorCode::Forbidden))
            }
            other => other.is_for_another(),
        }
    }

    /// Whether waiting is all that it takes. Any other error needs somebody to act.
    pub fn is_outage(&self) -> bool {
        use ErrorCode::{Busy, Internal, StoreFailed};
        let Error::Client(error) = self else { return false };
        matches!(error, contrail_client::Error::Unreachable(_))
            || matches!(error.code(), Some(Busy | Internal | StoreFailed))
    }
}

/// Where spools are kept by default: in a systemd unit's state folder, or else in the user's.
pub fn default_root() -> Option<PathBuf> {
    let folder = |variable| {
        env::split_paths(&env::var_os(variable)?).next().filter(|path| path.is_absolute())
    };
    let of_user =
        || folder("XDG_STATE_HOME").or(env::home_dir().map(|home| home.join(".local/state")));
    let state = folder("STATE_DIRECTORY").or_else(|| Some(of_user()?.join("contrail")))?;
    Some(state.join("spool"))
}
