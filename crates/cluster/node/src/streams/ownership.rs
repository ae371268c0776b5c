//! The keys by which a node's followers keep other nodes from repeating their work.
//!
//! They are all under one lease, so a dead node's streams are free again within seconds. A key can outlast its
//! follower, after a write whose outcome nobody learned. So the node also removes such keys every few seconds.
//! A lapsed lease lets another node begin, but does not end the work: of two followers, the first to publish goes on.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use contrail_engine::StreamId;
use contrail_etcd::{Error, Lease};
use tokio::time::sleep;

use super::ledger::{Host, Ledger, Snapshot};

const SWEEP_INTERVAL: Duration = Duration::from_secs(3);

/// What one node's ownerships share.
pub(super) struct Owners {
    ledger: Ledger,
    host: Host,
    /// It runs out once no ownership holds it.
    lease: tokio::sync::Mutex<Weak<Lease>>,
    /// The streams whose keys this node has, or is writing.
    wanted: Mutex<HashSet<StreamId>>,
}

pub(super) struct Ownership {
    pub(super) id: StreamId,
    owner: Arc<Owners>,
    /// `None` once it has been released.
    lease: Option<Arc<Lease>>,
}

impl Owners {
    pub(super) fn new(ledger: Ledger, host: Host) -> Arc<Owners> {
        Arc::new(Owners { ledger, host, lease: Default::default(), wanted: Mutex::default() })
    }

    /// `None` if another node has the stream, or it needs no follower any more. A node takes a stream only once
    /// at a time.
    pub(super) async fn take(self: &Arc<Self>, id: StreamId) -> Result<Option<Ownership>, Error> {
        let mut ownership = Ownership { id, owner: self.clone(), lease: None };
        ownership.write_key(0).await?;
        Ok(ownership.lease.is_some().then_some(ownership))
    }

    /// `ended` is one that etcd has refused.
    async fn lease(self: &Arc<Self>, ended: Option<&Lease>) -> Result<Arc<Lease>, Error> {
        let mut shared = self.lease.lock().await;
        let is_sound = |lease: &Arc<Lease>| {
            !lease.has_expired() && ended.is_none_or(|ended| ended.id() != lease.id())
        };
        if let Some(lease) = shared.upgrade().filter(is_sound) {
            return Ok(lease);
        }
        let lease = Arc::new(Lease::hold(&self.ledger.etcd, Lease::LIFE_MIN).await?);
        *shared = Arc::downgrade(&lease);
        tokio::spawn(self.clone().keep_sweeping(shared.clone()));
        Ok(lease)
    }

    async fn keep_sweeping(self: Arc<Self>, lease: Weak<Lease>) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let Some(lease) = lease.upgrade().map(|lease| lease.id()) else { return };
            for id in self.ledger.owned_under(lease).await.unwrap_or_default() {
                if !self.wanted.lock().unwrap().contains(&id) {
                    _ = self.ledger.disown(id, &self.host).await;
                }
            }
        }
    }
}

impl Ownership {
    pub(super) fn holds(&self, seen: &Snapshot) -> bool {
        let both = seen.owner.as_ref().zip(self.lease.as_ref());
        both.is_some_and(|(owner, lease)| owner.lease == lease.id() && !lease.has_expired())
    }

    /// For a follower that goes on from the record in `seen`. It takes the key if that is free, or if its owner came
    /// before that record was published, and so has lost the race.
    pub(super) async fn regain(&mut self, seen: &Snapshot) -> Result<(), Error> {
        let revision = seen.record.revision;
        if self.holds(seen) || seen.owner.as_ref().is_some_and(|owner| owner.revision > revision) {
            return Ok(());
        }
        self.write_key(revision).await
    }

    /// If etcd is not told, the key is swept away, which does the same more slowly.
    pub(super) async fn release(&mut self) {
        self.owner.wanted.lock().unwrap().remove(&self.id);
        if self.lease.take().is_some() {
            _ = self.owner.ledger.disown(self.id, &self.owner.host).await;
        }
    }

    async fn write_key(&mut self, revision: i64) -> Result<(), Error> {
        let (owner, id) = (&self.owner, self.id);
        owner.wanted.lock().unwrap().insert(id);
        let mut lease = owner.lease(None).await?;
        let mut outcome = owner.ledger.adopt(id, &owner.host, &lease, revision).await;
        if matches!(outcome, Err(Error::LeaseExpired)) {
            lease = owner.lease(Some(&lease)).await?;
            outcome = owner.ledger.adopt(id, &owner.host, &lease, revision).await;
        }
        self.lease = matches!(outcome, Ok(true)).then_some(lease);
        if self.lease.is_none() {
            owner.wanted.lock().unwrap().remove(&id);
        }
        outcome.map(drop)
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        self.owner.wanted.lock().unwrap().remove(&self.id);
    }
}
