//! The leases by which coordinators own queries.
//!
//! Each ownership has a lease of its own, renewed only while its coordinator's task holds it. So
//! whatever happens to that task, or to a write whose outcome nobody learned, the query is free
//! again within seconds. An idle node renews nothing here.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::ApiError;
use contrail_etcd::{Etcd, Lease};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::health::STARVED_PATIENCE;
use crate::stored::unavailable;

pub(super) const LEASE_LIFE: Duration = Lease::LIFE_MIN;
/// One lease is kept ready for this long after each use, to spare the next query a write's wait.
const SPARE_KEPT_FOR: Duration = Duration::from_secs(60);

pub(super) struct Leases {
    etcd: Etcd,
    /// See [`Health::is_starved`](crate::health::Health::is_starved).
    is_starved: Box<dyn Fn() -> bool + Send + Sync>,
    spare: Arc<Mutex<Option<Lease>>>,
    /// Held while a spare is on its way. A second would replace the first, so that a load of new
    /// queries would cost etcd twice the leases, and half of those outside the door.
    asking: Arc<Semaphore>,
}

impl Leases {
    pub(super) fn new(etcd: Etcd, is_starved: impl Fn() -> bool + Send + Sync + 'static) -> Leases {
        let is_starved = Box::new(is_starved);
        Leases { etcd, is_starved, spare: Arc::default(), asking: Arc::new(Semaphore::new(1)) }
    }

    pub(super) async fn take(&self) -> Result<Lease, ApiError> {
        let life = if (self.is_starved)() { STARVED_PATIENCE } else { LEASE_LIFE };
        let spare = self.spare.lock().unwrap().take();
        if let Ok(asking) = self.asking.clone().try_acquire_owned() {
            tokio::spawn(keep_spare(self.etcd.clone(), life, self.spare.clone(), asking));
        }
        match spare.filter(|lease| lease.confirmed_within(LEASE_LIFE / 2)) {
            Some(lease) => Ok(lease),
            None => Lease::hold(&self.etcd, life).await.map_err(unavailable),
        }
    }
}

async fn keep_spare(
    etcd: Etcd,
    life: Duration,
    spare: Arc<Mutex<Option<Lease>>>,
    asking: OwnedSemaphorePermit,
) {
    let Ok(lease) = Lease::hold(&etcd, life).await else { return };
    let id = lease.id();
    *spare.lock().unwrap() = Some(lease);
    drop(asking);
    tokio::time::sleep(SPARE_KEPT_FOR).await;
    spare.lock().unwrap().take_if(|lease| lease.id() == id);
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn many_new_queries_at_once_ask_for_one_spare() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoints = [format!("http://{}", silent.local_addr().unwrap())];
        let leases = Leases::new(Etcd::connect(&endpoints, None).await.unwrap(), || false);
        (0..20).for_each(|_| assert!(leases.take().now_or_never().is_none()));
        let asking_for_spares = Arc::strong_count(&leases.spare) - 1;
        assert_eq!(asking_for_spares, 1);
    }
}
