//! A node's way to the recordings.

use std::sync::Arc;

use anyhow::Context;
use contrail_catalog::{Catalog, Quota, Shelf};
use contrail_etcd::Etcd;
use contrail_settings::NodeSettings;
use contrail_store::{ChunkCache, Gateways};

use crate::memory::MemoryPlan;

pub(crate) struct Storage {
    pub(crate) gateways: Gateways,
    pub(crate) catalog: Catalog,
    pub(crate) shelf: Shelf,
}

impl Storage {
    pub(crate) fn open(settings: &NodeSettings, etcd: Etcd) -> anyhow::Result<Storage> {
        let gateways = Gateways::connect(&settings.store).context("the store's settings")?;
        let catalog = Catalog::new(etcd, Arc::new(gateways.clone()), settings.store.durability)
            .with_quota(Quota::of(&settings.limits))
            .with_uploads_max(settings.limits.uploads_per_user)
            .with_capacity(settings.limits.recordings_per_cluster);
        let memory = MemoryPlan::of_node(settings);
        let chunks = ChunkCache::open(
            settings.data.join("chunks"),
            settings.chunk_cache.as_u64(),
            memory.chunks,
        );
        let shelf = Shelf::new(catalog.clone(), chunks, settings.cores, memory.open_recordings);
        Ok(Storage { gateways, shelf, catalog })
    }
}
