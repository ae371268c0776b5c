//! Starting the engine, with the store and the network plugged in.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use contrail_engine::{
    Admission, Asker, BlobId, Config, DiskCache, EDITION, Engine, Failure, Launcher, Library,
    Member, NodeId, NodeSize, Objects, Streams, Transport, Trust,
};
use contrail_peers::{Dialer, Links, MemberSize, PeerId, Roster};
use contrail_recording::{Error, Lineage, Recording, RecordingId};
use contrail_settings::NodeSettings;

use object_store::ObjectStore;

use crate::health::Health;
use crate::memory::MemoryPlan;
use crate::storage::Storage;
use crate::streams::{StreamReader, StreamRegistry};

pub(crate) struct Recordings {
    shelf: contrail_catalog::Shelf,
    catalog: contrail_catalog::Catalog,
    streams: StreamReader,
    health: Arc<Health>,
}

struct Network(Links, Dialer);

pub(crate) fn start(
    id: PeerId,
    settings: &NodeSettings,
    recordings: Recordings,
    (links, dialer): (Links, Dialer),
    launcher: Launcher,
) -> anyhow::Result<Engine> {
    let config = Config {
        cores: settings.cores,
        memory_bytes: MemoryPlan::of_node(settings).engine(),
        cache: Some(settings.data.join("summaries")),
        cache_bytes: settings.summary_cache.as_u64(),
        graph_cache_bytes: settings.graph_cache.as_u64(),
        trust: Trust::AnyWriter,
        cores_per_query: settings.limits.cores_per_query,
        epoch_instructions: settings.limits.epoch_instructions,
        scout_from_instructions: settings.limits.scout_from_instructions,
        summary_bytes_per_query: settings
            .limits
            .summaries_per_query
            .map_or(u64::MAX, |size| size.0),
        launcher,
    };
    Engine::start(NodeId(id.0), config, Arc::new(recordings), Arc::new(Network(links, dialer)))
        .context("cannot start the engine")
}

/// What nodes must have in common to work together.
pub(crate) fn edition(settings: &NodeSettings) -> String {
    format!("{EDITION}.{}", settings.limits.generation)
}

pub(crate) fn set_members(engine: &Engine, roster: &Roster) {
    let member = |member: &contrail_peers::Member| Member {
        id: NodeId(member.peer.id.0),
        cores: member.view.cores,
    };
    let size = |MemberSize { task_memory_bytes, scratch_bytes }| NodeSize {
        task_memory_bytes,
        scratch_bytes,
    };
    roster.with_known_and_absent(|members, absent| {
        let absent = Vec::from_iter(absent.into_iter().map(size));
        engine.set_members(members.into_iter().map(member).collect(), &absent);
    });
}

/// Lets other nodes know what to wait for, while this one restarts.
pub(crate) fn publish_size(engine: &Engine, roster: &Roster) {
    let NodeSize { task_memory_bytes, scratch_bytes } = engine.size();
    roster.set_size(MemberSize { task_memory_bytes, scratch_bytes });
}

pub(crate) fn avoid_the_dead(engine: &Engine, roster: &Roster) {
    set_members(engine, roster);
    roster.dead().for_each(|id| engine.suspect(NodeId(id.0)));
}

impl Recordings {
    pub(crate) fn new(
        storage: &Storage,
        streams: Arc<StreamRegistry>,
        health: Arc<Health>,
    ) -> Recordings {
        let (shelf, catalog) = (storage.shelf.clone(), storage.catalog.clone());
        Recordings { shelf, catalog, streams: StreamReader(streams), health }
    }
}

#[async_trait::async_trait]
impl Library for Recordings {
    async fn open(&self, id: RecordingId, asker: Asker) -> Result<Recording, Error> {
        let shelf = self.shelf.for_user(asker.user.0);
        match asker.admission {
            Admission::Ask => self.health.consulting_catalog(shelf.open(id)).await,
            Admission::Granted => self.health.consulting_catalog(shelf.open_in_turn(id)).await,
        }
    }

    async fn objects(&self, id: RecordingId) -> Result<Objects, Error> {
        self.health.consulting_catalog(self.shelf.objects(id)).await.map(Objects::All)
    }

    async fn lineage(&self, id: RecordingId) -> Result<Option<Lineage>, Failure> {
        self.shelf.lineage(id).await.map_err(|error| Failure::Unavailable(error.to_string()))
    }

    fn graph_store(&self, id: RecordingId) -> Option<Arc<dyn ObjectStore>> {
        Some(self.catalog.derived_store(&id))
    }

    fn streams(&self) -> Option<&dyn Streams> {
        Some(&self.streams)
    }

    fn disk_cache(&self) -> Option<&dyn DiskCache> {
        Some(self.shelf.chunks())
    }
}

#[async_trait::async_trait]
impl Transport for Network {
    fn send(&self, to: NodeId, message: Bytes, mentions: BTreeSet<NodeId>) {
        self.0.send(PeerId(to.0), message, mentions.into_iter().map(|id| PeerId(id.0)));
    }

    async fn read_blob(
        &self,
        from: NodeId,
        blob: BlobId,
        item: Option<u32>,
        offset: u64,
    ) -> std::io::Result<Option<Bytes>> {
        self.1.read_blob(PeerId(from.0), blob.0, item, offset).await.map_err(std::io::Error::other)
    }
}
