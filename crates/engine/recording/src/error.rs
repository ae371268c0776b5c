//! What can go wrong in making or reading a recording.

use std::{io, sync::Arc};

use contrail_machine::{InstructionCount, LoadError};
use contrail_query::Observed;

use crate::{
    TrafficError,
    manifest::{FORMAT_VERSION, OLDEST_FORMAT_VERSION},
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("could not {action}: {cause}")]
    Store { action: String, cause: String },
    #[error("there is no manifest, so this is not a recording, or it was interrupted")]
    Missing,
    #[error("the cluster does not have the recording; it may have been deleted")]
    Deleted,
    #[error("there is a recording here already; remove it or choose another place")]
    Exists,
    #[error(
        "the recording has format version {0}, and this program reads only \
         {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    Version(u32),
    #[error(
        "the recording has format version 1, which does not list every page in use, so it cannot \
         answer about more than {max} bytes of memory at once; ask about less at a time, or record \
         the run again",
        max = Observed::NARROW_STATE_BYTES_MAX
    )]
    UnlistedPages,
    #[error("the recording is damaged: {place} {problem}")]
    Damaged { place: String, problem: String },
    /// The store has kept a length, but not acknowledged it, since an earlier chunk is lost or damaged.
    #[error("{0}")]
    KeptWithDamage(String),
    #[error("the replay diverged from the recording at instruction {at}: {problem}")]
    Diverged { at: InstructionCount, problem: String },
    #[error(transparent)]
    Program(Arc<LoadError>),
    #[error(transparent)]
    Traffic(Arc<TrafficError>),
    #[error("the {what} takes more than the limit of {limit} bytes")]
    TooLarge { what: &'static str, limit: u64 },
    #[error("its manifest is full")]
    Full,
    #[error("the recording ends before {0}")]
    PastEnd(String),
    #[error("the recording begins after {0}: that part of the run has expired")]
    BeforeStart(String),
    #[error("the host has no memory or threads to spare: {0}")]
    Host(Arc<io::Error>),
    #[error("recordings that are in use fill this user's share of the node's `memory`")]
    NoRoom,
    #[error("the recording was cancelled")]
    Cancelled,
}

impl Error {
    /// Whether the store failed, so that trying again may help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Store { .. })
    }

    /// Whether the fault lies with what the user named: a program, traffic or a recording.
    pub fn is_bad_input(&self) -> bool {
        !matches!(
            self,
            Error::Store { .. }
                | Error::KeptWithDamage(_)
                | Error::Host(_)
                | Error::NoRoom
                | Error::Cancelled
                | Error::Full
        )
    }

    pub(crate) fn store(action: impl Into<String>, cause: impl ToString) -> Error {
        Error::Store { action: action.into(), cause: cause.to_string() }
    }

    pub(crate) fn damaged(place: impl Into<String>, problem: impl Into<String>) -> Error {
        Error::Damaged { place: place.into(), problem: problem.into() }
    }

    pub(crate) fn diverged(at: InstructionCount, problem: impl Into<String>) -> Error {
        Error::Diverged { at, problem: problem.into() }
    }

    pub fn host(cause: io::Error) -> Error {
        Error::Host(Arc::new(cause))
    }
}

impl From<LoadError> for Error {
    fn from(error: LoadError) -> Error {
        Error::Program(Arc::new(error))
    }
}

impl From<TrafficError> for Error {
    fn from(error: TrafficError) -> Error {
        Error::Traffic(Arc::new(error))
    }
}
