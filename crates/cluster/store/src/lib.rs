//! The way to the S3 store that holds recordings and finished answers.
//!
//! [`Gateways`] hides the loss of any one gateway, and [`ChunkCache`] keeps what a worker has read.
//! Neither knows what a recording is.

mod cache;
mod failover;
mod gateways;
mod reach;

use std::io;

pub use crate::cache::{CacheError, CacheStatistics, ChunkCache};
pub use crate::failover::STORE_DEADLINE;
pub use crate::gateways::Gateways;

/// The error of a write for which the store has no room. Trying again soon will not help.
pub fn full(message: impl Into<String>) -> object_store::Error {
    let cause = io::Error::new(io::ErrorKind::StorageFull, message.into());
    object_store::Error::Generic { store: "store", source: cause.into() }
}

/// Whether the error was made by [`full`].
pub fn is_full(error: &object_store::Error) -> bool {
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref());
    cause.is_some_and(|cause: &io::Error| cause.kind() == io::ErrorKind::StorageFull)
}
