//! How many of each user's uploads are gone, for `uploads_per_user`.
//!
//! etcd counts them as it dooms them. Tombstones name no user, so the store has a copy of each count.

use contrail_etcd::{Txn, TxnOp};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use crate::state::{LOST_TOMBSTONES, encode, put, tombstones_key};
use crate::{ATTEMPTS_MAX, Catalog, Error, layout};

pub(crate) struct TombstoneCount {
    known: u64,
    lost: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredCount {
    user: String,
    count: u64,
}

impl TombstoneCount {
    pub(crate) fn total(&self) -> u64 {
        self.known + self.lost
    }
}

impl Catalog {
    pub(crate) async fn count_tombstones(&self, user: &str) -> Result<TombstoneCount, Error> {
        let gets = [tombstones_key(user), lost_key(user)].map(|key| TxnOp::get(key, None));
        let reads = contrail_etcd::reads(&self.etcd.txn(Txn::new().and_then(gets)).await?);
        Ok(TombstoneCount {
            known: reads[0].first().map_or(0, |counter| counter.version() as u64),
            lost: reads[1].first().and_then(|lost| lost.json().ok()).unwrap_or(0),
        })
    }

    /// It looks again after each write, which may have replaced a greater count.
    pub(crate) async fn store_tombstone_count(&self, user: &str) -> Result<(), Error> {
        let path = layout::tombstone_count(user);
        let mut stored = self.read_if_sound(&path).await?.map_or(0, |it: StoredCount| it.count);
        for _ in 0..ATTEMPTS_MAX {
            let count = self.count_tombstones(user).await?.total();
            if count <= stored {
                break;
            }
            self.store.put(&path, encode(&StoredCount { user: user.into(), count }).into()).await?;
            stored = count;
        }
        Ok(())
    }

    pub(crate) async fn restore_tombstone_counts(&self) -> Result<(), Error> {
        for path in self.paths_under(&layout::TOMBSTONE_COUNTS.into()).await? {
            let Some(StoredCount { user, count }) = self.read_if_sound(&path).await? else {
                continue;
            };
            let in_etcd = self.count_tombstones(&user).await?;
            if count > in_etcd.total() {
                self.change([], [put(lost_key(&user), &(count - in_etcd.known))]).await?;
            }
        }
        Ok(())
    }
}

fn lost_key(user: &str) -> String {
    format!("{LOST_TOMBSTONES}{user}")
}
