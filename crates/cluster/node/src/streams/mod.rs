//! Linking growing runs as they arrive. `docs/internals/streaming.md` has the whole picture.
//!
//! Whoever saves a length, or waits for one, *announces* it. Any node may then adopt the run's stream, and is its
//! *follower* until the run has ended or fallen quiet. The follower publishes each tip by a fenced write, and the
//! other nodes read the tips while they have queries about the run.

mod adoption;
mod changes;
mod cleaning;
mod follower;
mod ledger;
mod lengths;
mod needless;
mod ownership;
mod reading;
mod record;
mod silence;
mod status;
mod stored_tips;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use contrail_catalog::{Catalog, Shelf};
use contrail_etcd::Etcd;
use contrail_peers::PeerId;
use contrail_query::Policy;

pub(crate) use self::adoption::Followers;
use self::changes::Changes;
use self::ledger::Ledger;
pub(crate) use self::lengths::Announced;
use self::reading::Readings;
pub(crate) use self::reading::StreamReader;

/// Of the leases that keep a root or a length readable. Nobody waits for their end, so they outlast a stall.
const HOLD_LIFE: Duration = Duration::from_secs(10);

/// A node's way to all streams.
#[derive(Debug)]
pub(crate) struct StreamRegistry {
    ledger: Ledger,
    catalog: Catalog,
    shelf: Shelf,
    me: PeerId,
    cleaning_period: Duration,
    /// Every growing run is followed under these. Under the others, a stream goes only as far as queries have asked.
    followed: Vec<Policy>,
    readings: Readings,
    changes: Changes,
}

impl StreamRegistry {
    pub(crate) fn new(
        etcd: Etcd,
        storage: &crate::storage::Storage,
        me: PeerId,
        limits: &contrail_settings::Limits,
    ) -> Arc<StreamRegistry> {
        let is_followed = |policy: &Policy| {
            limits.link_as_recorded.contains(policy) || limits.link_on_upload.contains(policy)
        };
        Arc::new(StreamRegistry {
            ledger: Ledger::new(etcd),
            catalog: storage.catalog.clone(),
            shelf: storage.shelf.clone(),
            me,
            cleaning_period: cleaning::period(limits),
            followed: Policy::ALL.into_iter().filter(is_followed).collect(),
            readings: Readings::default(),
            changes: Changes::default(),
        })
    }
}
