//! A node's way to the recordings.

use std::sync::Arc;

use anyhow::Context;
use contrail_catalog::{Catalog, Quota, Shelf};
use contrail_etcd::Etcd;
use contrail_settings::{Durability, NodeSettings};
use contrail_store::{ChunkCache, Gateways};

use crate::memory::MemoryPlan;

/// At a length every 30 s, a run of 100 GB is read once in 13 hours.
const REREAD_BYTES_PER_LENGTH: u64 = 64 << 20;

pub(crate) struct Storage {
    pub(crate) gateways: Gateways,
    pub(crate) catalog: Catalog,
    pub(crate) shelf: Shelf,
}

impl Storage {
    pub(crate) fn open(settings: &NodeSettings, etcd: Etcd) -> anyhow::Result<Storage> {
        let gateways = Gateways::connect(&settings.store).context("the store's settings")?;
        let gateways = gateways.for_cluster(&settings.cluster_id());
        let reread_bytes = match settings.store.durability {
            // The bundled store has checksums, and serves a sound copy in place of a rotten one.
            Durability::Checked => 0,
            Durability::Vouched => REREAD_BYTES_PER_LENGTH,
        };
        let catalog = Catalog::new(etcd, Arc::new(gateways.clone()), settings.store.durability)
            .with_reread_bytes(reread_bytes)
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
