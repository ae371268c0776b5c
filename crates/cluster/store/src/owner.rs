//! Which cluster a bucket belongs to.
//!
//! Two clusters on one bucket would each take the other's recordings and tokens for their own. So a
//! cluster keeps an empty object under its ID in one folder, and uses no bucket that has another's.
//! Each writes before it lists, so of two clusters that start together at least one sees the other.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload, Result};
use tokio::time::sleep;

use crate::failover::Failover;
use crate::gateways::list_page;
use crate::{Gateways, errors};

const FOLDER: &str = "owner";
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The bucket belongs to another cluster.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the bucket belongs to another cluster, so give this one a bucket of its own. If the other \
     cluster is gone for good and this one is to take its data over, delete the object `{0}`"
)]
pub struct ForeignBucket(Path);

/// What a node knows of its bucket's owner.
#[derive(Debug)]
pub(crate) struct Ownership {
    own_object: Path,
    is_checked: AtomicBool,
    foreign: OnceLock<ForeignBucket>,
}

impl Ownership {
    pub(crate) fn new(cluster_id: &str) -> Ownership {
        let own_object = Path::from_iter([FOLDER, cluster_id]);
        Ownership { own_object, is_checked: false.into(), foreign: OnceLock::new() }
    }

    /// Every request waits for this, which asks the store only until it has once succeeded.
    pub(crate) async fn check(&self, failover: &Failover) -> Result<()> {
        if !self.is_checked.load(Relaxed) {
            self.look_for_others(failover).await?;
            self.is_checked.store(true, Relaxed);
        }
        self.foreign.get().map_or(Ok(()), |foreign| Err(errors::generic(foreign.clone())))
    }

    async fn look_for_others(&self, failover: &Failover) -> Result<()> {
        let objects = list_page(failover, Some(FOLDER.into()), None).await?;
        if let Some(other) = objects.into_iter().find(|it| it.location != self.own_object) {
            _ = self.foreign.set(ForeignBucket(other.location));
        }
        Ok(())
    }

    /// Marks the bucket as this cluster's, however long the store is away or full.
    pub(crate) async fn claim(
        &self,
        store: &Gateways,
        failover: &Failover,
    ) -> Result<(), ForeignBucket> {
        let try_once = async || {
            let written = store.put(&self.own_object, PutPayload::new()).await?;
            if written.version.is_some_and(|version| version != "null") {
                tracing::warn!(
                    "the bucket has versioning, so deleted recordings stay readable there; turn \
                     it off, or add a lifecycle rule that expires noncurrent versions"
                );
            }
            self.look_for_others(failover).await
        };
        while try_once().await.is_err() && self.foreign.get().is_none() {
            sleep(RETRY_PAUSE).await;
        }
        self.foreign.get().cloned().map_or(Ok(()), Err)
    }
}
