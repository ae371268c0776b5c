//! Derived objects: caches, such as linked graphs, that nodes compute from a recording.

use std::sync::Arc;

use contrail_recording::RecordingId;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;

use crate::{Catalog, Error, layout};

impl Catalog {
    /// A store for the recording's derived objects: see the crate's documentation. Making it asks
    /// neither etcd nor the store.
    pub fn derived_store(&self, recording: &RecordingId) -> Arc<dyn ObjectStore> {
        Arc::new(PrefixStore::new(self.store.clone(), layout::derived(*recording)))
    }

    /// Removes the derived objects of every recording that is not in the catalog.
    pub(crate) async fn remove_orphaned_derived(&self) -> Result<(), Error> {
        let listing = self.store.list_with_delimiter(Some(&layout::DERIVED.into())).await?;
        for prefix in listing.common_prefixes {
            if let Some(recording) = prefix.filename().and_then(|name| name.parse().ok()) {
                self.remove_derived_if_deleted(recording).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn remove_derived_if_deleted(&self, id: RecordingId) -> Result<(), Error> {
        if self.entry(id).await?.is_none() {
            self.remove_under(&layout::derived(id)).await?;
        }
        Ok(())
    }

    pub(crate) async fn remove_under(&self, prefix: &Path) -> Result<(), Error> {
        let objects = self.store.list(Some(prefix)).map_ok(|object| object.location);
        Ok(self.store.delete_stream(objects.boxed()).try_for_each(async |_| Ok(())).await?)
    }
}
