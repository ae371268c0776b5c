//! Standing questions about leaks: see `docs/users/leaks.md`, and `journal/watches.md` for the design.
//!
//! All that lasts is in the store ([`Registry`]), so an emptied etcd loses nothing. One node runs all watches
//! ([`Watcher`]). For each new *part* of a run it asks one query, about the sources of the new outputs, and sifts that
//! answer for every watch. A watch's *cursor* passes an output only once the store has its alerts, and an
//! alert's ID follows from its two events. So any part may be checked twice, even by two nodes at once.
//!
//! The rest of a node is behind [`Host`], so none of this needs a cluster to be tested.

mod alerts;
mod part;
mod registry;
#[cfg(test)]
mod tests;
mod watcher;

use std::collections::BTreeSet;

use contrail_api::{Alert, ApiError, ErrorCode, SavedRecording, Token};
use contrail_query::Query;
use contrail_query::sets::Block;
use contrail_recording::Recording;
use futures::stream::BoxStream;

pub use registry::{Registry, SavedWatch};
pub use watcher::{Statistics, Watcher};

/// How many objects are read or written at once.
const REQUESTS_AT_ONCE: usize = 16;

/// What a [`Watcher`] needs of its node.
#[async_trait::async_trait]
pub trait Host: Send + Sync {
    /// In nanoseconds since 1970.
    fn now(&self) -> u64;
    /// It changes soon after a watch has been saved or deleted. A missed change only costs time.
    async fn registry_version(&self) -> Result<i64, ApiError>;
    /// At least the runs that have asked for these names, whoever may read them.
    async fn runs(&self, names: BTreeSet<&str>) -> Result<Vec<SavedRecording>, ApiError>;
    /// Whether the cluster has this claim, under any name.
    async fn has_claim(&self, claim: &str) -> Result<bool, ApiError>;
    async fn standing(&self, watch: &SavedWatch) -> Result<Standing, ApiError>;
    /// Fails if what the last three have said may lack a change that was acknowledged.
    async fn confirm(&self) -> Result<(), ApiError>;
    fn may_read(&self, token: &Token, run: &SavedRecording) -> bool;
    /// Returns once the audit log says that the watch reads this run.
    async fn audit(&self, watch: &str, token: &Token, run: &SavedRecording)
    -> Result<(), ApiError>;
    /// On the account of `user`. The scheduler may say that it is busy.
    async fn answer(&self, user: &str, recording: &str, query: Query) -> Result<Answer, ApiError>;
    /// The error is shown to the watch's user.
    async fn post(&self, webhook: &str, alert: Alert) -> Result<(), String>;
    /// Called once for each alert that this node stores.
    fn count(&self, alert: &Alert);
}

/// Whether a watch's user can still use the cluster.
#[derive(Clone, Debug)]
pub enum Standing {
    Valid(Token),
    /// All of the user's tokens have expired or signed out. The watch waits for a new one.
    Lapsed,
    /// An administrator has revoked the token that saved the watch.
    Revoked,
}

#[expect(missing_debug_implementations, reason = "a stream has no debug form")]
pub struct Answer {
    pub recording: Recording,
    pub blocks: BoxStream<'static, Result<Block, ApiError>>,
}

fn unavailable(error: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, error)
}

/// 32 hex digits.
fn hash_of(parts: &[&[u8]]) -> String {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&part.len().to_le_bytes()).update(part);
    }
    hasher.finalize().to_hex()[..32].into()
}
