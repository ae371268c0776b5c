//! A lease that is renewed for as long as its value lives.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Etcd, LeaseId, PutOptions};

/// Three renewals in a row must be missed before the lease ends.
const RENEWALS_PER_LIFE: u32 = 4;

/// Dropping it lets the lease run out. A lease only suggests that its holder lives: etcd 3.4 may
/// end a live one or renew an ended one, so writes must still be fenced by revision.
#[derive(Debug)]
pub struct Lease {
    id: LeaseId,
    /// Closed once etcd has said that the lease is over.
    renewed_at: watch::Receiver<Instant>,
    _renewing: AbortOnDropHandle<()>,
}

impl Lease {
    /// The least that etcd grants with its default election timeout.
    pub const LIFE_MIN: Duration = Duration::from_secs(2);

    pub async fn hold(etcd: &Etcd, time_to_live: Duration) -> Result<Lease, Error> {
        let id = etcd.grant(time_to_live).await?;
        let (renewals, renewed_at) = watch::channel(Instant::now());
        let etcd = etcd.clone();
        let renewing = tokio::spawn(async move {
            let mut asked_at = Instant::now();
            loop {
                sleep_until(asked_at + time_to_live / RENEWALS_PER_LIFE).await;
                asked_at = Instant::now();
                match etcd.renew(id).await {
                    Ok(()) => _ = renewals.send_replace(Instant::now()),
                    Err(Error::LeaseExpired) => return,
                    Err(_) => {}
                }
            }
        });
        Ok(Lease { id, renewed_at, _renewing: AbortOnDropHandle::new(renewing) })
    }

    pub fn id(&self) -> LeaseId {
        self.id
    }

    /// For a `put` whose key should end with the lease.
    pub fn attach(&self) -> Option<PutOptions> {
        Some(PutOptions::new().with_lease(self.id.0))
    }

    /// Whether etcd has confirmed the lease within `span`.
    pub fn confirmed_within(&self, span: Duration) -> bool {
        !self.has_expired() && self.renewed_at.borrow().elapsed() < span
    }

    /// Whether etcd has said that the lease is over.
    pub fn has_expired(&self) -> bool {
        self.renewed_at.has_changed().is_err()
    }

    /// Returns once etcd has said that the lease is over. While etcd is silent, so is this.
    pub async fn expired(&self) {
        let mut renewals = self.renewed_at.clone();
        while renewals.changed().await.is_ok() {}
    }
}
