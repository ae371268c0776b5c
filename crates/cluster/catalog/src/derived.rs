//! Derived objects: caches, such as linked graphs, that nodes compute from a recording.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use contrail_etcd::{PutOptions, TxnOp};
use contrail_recording::RecordingId;
use contrail_settings::Fullness;
use futures::TryStreamExt;
use futures::future::ready;
use object_store::ObjectStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;

use crate::space::{Admitting, Purpose};
use crate::state::{EVICTOR_KEY, RECLAIMING_KEY, absent};
use crate::{Catalog, Error, Space, layout};

/// A growing [run](contrail_recording::Lineage::run) has a derived store as a recording does, for as long as etcd has
/// a key that begins with this, the run and a slash.
pub const STREAM_RECORDS: &str = "/contrail/streams/records/";
/// Eviction goes this far below the ratio at which it begins.
const EVICTION_MARGIN: f64 = 0.05;
const EVICTION_PERIOD: Duration = Duration::from_secs(5);
/// Bounds the memory of one look to a few MiB. The next look goes on if these were too few.
const EVICTIONS_AT_ONCE: usize = 16_384;
/// Ceph's gateways free the space of a large object this long after its deletion.
const RECLAIMING_TIME: Duration = Duration::from_secs(45);

impl Catalog {
    /// A store for the recording's derived objects: see the crate's documentation. Making it asks
    /// neither etcd nor the store.
    pub fn derived_store(&self, recording: &RecordingId) -> Arc<dyn ObjectStore> {
        let store = Admitting { catalog: self.clone(), purpose: Purpose::Derived };
        Arc::new(PrefixStore::new(store, layout::derived(*recording)))
    }

    /// Removes the oldest derived objects from a store that is nearly full, unless some node has
    /// just looked. Returns whether any have been evicted whose space may not show in the reports yet.
    pub(crate) async fn evict_derived(&self, space: Space) -> Result<bool, Error> {
        if self.take_turn(EVICTOR_KEY, EVICTION_PERIOD).await? {
            let mut objects = self.oldest_derived().await?;
            let target = Fullness::NoCaches.begins_at() - EVICTION_MARGIN;
            let mut excess = (space.used_ratio - target) * space.capacity_bytes as f64;
            objects.retain(|(_, size, _)| {
                let is_evicted = excess > 0.0;
                excess -= *size as f64;
                is_evicted
            });
            if !objects.is_empty() {
                tracing::info!(objects = objects.len(), "evicting caches from a nearly full store");
                let paths = Vec::from_iter(objects.into_iter().map(|(_, _, path)| path));
                self.announce_eviction(&paths).await?;
                self.remove(paths).await?;
            }
        }
        Ok(self.etcd.get(RECLAIMING_KEY).await?.is_some())
    }

    /// Whether eviction can make room for the writer of `folder` in the recording's derived store,
    /// or has just done so. The writer's own objects do not count, since it would write them again.
    pub async fn can_make_room_for(&self, id: RecordingId, folder: &Path) -> Result<bool, Error> {
        let own_folder = Path::from_iter(layout::derived(id).parts().chain(folder.parts()));
        let is_foreign = |path: Path| !path.prefix_matches(&own_folder);
        // An eviction is announced before its objects go, so in this order one of the two is seen.
        let listing = self.store.list(Some(&layout::DERIVED.into()));
        if listing.try_any(|object| ready(is_foreign(object.location))).await? {
            return Ok(true);
        }
        let evicted = self.etcd.get(RECLAIMING_KEY).await?;
        Ok(evicted.is_some_and(|key| is_foreign((*String::from_utf8_lossy(key.value())).into())))
    }

    /// Until the reports can show the freed space, etcd has the path that the objects have in common.
    async fn announce_eviction(&self, paths: &[Path]) -> Result<(), Error> {
        let common = paths.iter().cloned().reduce(|common, path| {
            let pairs = common.parts().zip(path.parts());
            pairs.map_while(|(ours, theirs)| (ours == theirs).then_some(ours)).collect()
        });
        let lease = PutOptions::new().with_lease(self.etcd.grant(RECLAIMING_TIME).await?.0);
        let put = TxnOp::put(RECLAIMING_KEY, common.unwrap_or_default().to_string(), Some(lease));
        self.change([absent(RECLAIMING_KEY)], [put]).await.map(drop)
    }

    /// The time, size and path of each, the oldest first.
    async fn oldest_derived(&self) -> Result<Vec<(SystemTime, u64, Path)>, Error> {
        let mut listing = self.store.list(Some(&layout::DERIVED.into()));
        let mut oldest = BinaryHeap::new();
        while let Some(object) = listing.try_next().await? {
            oldest.push((object.last_modified.into(), object.size, object.location));
            if oldest.len() > EVICTIONS_AT_ONCE {
                oldest.pop();
            }
        }
        Ok(oldest.into_sorted_vec())
    }

    /// Removes the derived objects of every recording that is not in the catalog.
    pub(crate) async fn remove_orphaned_derived(&self) -> Result<(), Error> {
        for recording in self.recordings_with_derived().await? {
            self.remove_derived_if_deleted(recording).await?;
        }
        Ok(())
    }

    /// The recordings that have any derived objects.
    pub async fn recordings_with_derived(&self) -> Result<Vec<RecordingId>, Error> {
        let listing = self.store.list_with_delimiter(Some(&layout::DERIVED.into())).await?;
        let names = listing.common_prefixes.iter().filter_map(Path::filename);
        Ok(names.filter_map(|name| name.parse().ok()).collect())
    }

    /// Removes one folder of a [derived store](Catalog::derived_store).
    pub async fn remove_derived(&self, id: RecordingId, folder: &Path) -> Result<(), Error> {
        self.remove_under(&layout::derived(id).parts().chain(folder.parts()).collect()).await
    }

    pub(crate) async fn remove_derived_if_deleted(&self, id: RecordingId) -> Result<(), Error> {
        // etcd lacks every recording while it is rebuilt, and the rebuild may end at any moment.
        if self.is_unknown(id).await?
            && self.store.list(Some(&layout::derived(id))).try_next().await?.is_some()
            && self.check_etcd_now().await.is_ok()
            && self.is_unknown(id).await?
        {
            self.remove_under(&layout::derived(id)).await?;
        }
        Ok(())
    }

    async fn is_unknown(&self, id: RecordingId) -> Result<bool, Error> {
        Ok(self.folders_for_queries(id).await?.is_empty()
            && self.etcd.list(&format!("{STREAM_RECORDS}{id}/")).await?.is_empty())
    }
}
