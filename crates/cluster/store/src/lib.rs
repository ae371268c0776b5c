//! The way to the S3 store that holds recordings and finished answers.
//!
//! [`Gateways`] hides the loss of any one gateway, and [`ChunkCache`] keeps what a worker has read.
//! Neither knows what a recording is.

mod cache;
mod failover;
mod gateways;
mod reach;
mod whole;

pub use crate::cache::{CacheError, CacheStatistics, ChunkCache};
pub use crate::failover::STORE_DEADLINE;
pub use crate::gateways::Gateways;
pub use crate::whole::WholeObjects;
