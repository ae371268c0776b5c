//! The way to the S3 store that holds recordings and finished answers.
//!
//! [`Gateways`] hides the loss of any one gateway, and [`ChunkCache`] keeps what a worker has read.
//! Neither knows what a recording is.

mod cache;
mod credentials;
mod errors;
mod failover;
mod gateways;
mod owner;
mod pace;
mod reach;

pub use crate::cache::{CacheError, CacheStatistics, ChunkCache};
pub use crate::errors::{full, is_full};
pub use crate::failover::{DENIAL, STORE_DEADLINE};
pub use crate::gateways::Gateways;
pub use crate::owner::ForeignBucket;
