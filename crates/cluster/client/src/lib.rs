//! An HTTP client for a cluster, which fails over between nodes.
//!
//! Every request of the API is safe to repeat, so one that fails is simply sent to another node.
//! A paused node gives no error. It is passed over by racing health checks, at the start and
//! whenever it is silent, so that a request may take long without being given up.

mod connections;
mod downloads;
mod failover;
mod frames;
mod lanes;
mod queries;
mod recordings;
mod results;
mod tokens;
mod watches;

use contrail_api::{ApiError, ErrorCode};
pub use failover::{Client, Node};
pub use lanes::for_each_chunk;
pub use recordings::{Destination, TransferProgress};
pub use reqwest::Method;
pub use results::{Piece, Results};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A node answered, and another would say the same.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("no node could serve the request: {0}")]
    Unreachable(String),
    /// The text that arrived is not the text that the end marker describes.
    #[error("the answer arrived damaged: {0}")]
    Garbled(String),
    #[error("the client's settings are not usable: {0}")]
    Settings(String),
    /// What is being uploaded or downloaded is not a sound recording.
    #[error(transparent)]
    Recording(#[from] contrail_recording::Error),
    /// The local side of an upload or a download failed.
    #[error("{0}")]
    Files(String),
}

impl Error {
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Error::Api(error) => Some(error.code),
            Error::Recording(_) => Some(ErrorCode::BadRecording),
            _ => None,
        }
    }
}
