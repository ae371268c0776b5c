//! The key by which a follower keeps other nodes from repeating its work.
//!
//! The rules are those of a query's coordinator. Each ownership has a lease of its own, so whatever happens to its
//! follower, or to a write whose outcome nobody learned, the stream is free again within seconds. A lapsed lease lets
//! another node begin, but does not end the work: of two followers, the first to publish goes on.

use contrail_engine::StreamId;
use contrail_etcd::{Error, Lease};

use super::ledger::{Ledger, Snapshot};

pub(super) struct Ownership {
    pub(super) id: StreamId,
    node: String,
    /// `None` once it has been released.
    lease: Option<Lease>,
}

impl Ownership {
    /// `None` if another node has the stream, or it needs no follower any more.
    pub(super) async fn take(
        ledger: &Ledger,
        id: StreamId,
        node: &str,
    ) -> Result<Option<Ownership>, Error> {
        let mut ownership = Ownership { id, node: node.into(), lease: None };
        ownership.write_key(ledger, 0).await?;
        Ok(ownership.lease.is_some().then_some(ownership))
    }

    pub(super) fn holds(&self, seen: &Snapshot) -> bool {
        let both = seen.owner.as_ref().zip(self.lease.as_ref());
        both.is_some_and(|(owner, lease)| owner.lease == lease.id())
    }

    /// For a follower that goes on from the record in `seen`. It takes the key if that is free, or if its owner came
    /// before that record was published, and so has lost the race.
    pub(super) async fn regain(&mut self, ledger: &Ledger, seen: &Snapshot) -> Result<(), Error> {
        let revision = seen.record.revision;
        if self.holds(seen) || seen.owner.as_ref().is_some_and(|owner| owner.revision > revision) {
            return Ok(());
        }
        self.write_key(ledger, revision).await
    }

    /// If etcd is not told, the lease runs out, which does the same more slowly.
    pub(super) async fn release(&mut self, ledger: &Ledger) {
        if let Some(lease) = self.lease.take().map(|lease| lease.id()) {
            _ = ledger.etcd.revoke(lease).await;
        }
    }

    async fn write_key(&mut self, ledger: &Ledger, revision: i64) -> Result<(), Error> {
        let lease = Lease::hold(&ledger.etcd, Lease::LIFE_MIN).await?;
        self.lease = ledger.adopt(self.id, &self.node, &lease, revision).await?.then_some(lease);
        Ok(())
    }
}
