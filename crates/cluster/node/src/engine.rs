//! Starting the engine, with the store and the network plugged in.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use contrail_catalog::Shelf;
use contrail_engine::{Config, EDITION, Engine, Lane, Library, Member, NodeId, Transport};
use contrail_peers::{Links, PeerId, Roster};
use contrail_recording::{Recording, RecordingId};
use contrail_settings::NodeSettings;

use crate::health::Health;

/// The engine may use all of the node's memory but this part, which is for chunks, answers on
/// their way, and queues.
const RESERVED_MEMORY_DIVISOR: u64 = 8;

struct Recordings(Shelf, Arc<Health>);

struct Network(Links);

pub(crate) fn start(
    id: PeerId,
    settings: &NodeSettings,
    shelf: Shelf,
    health: Arc<Health>,
    links: Links,
) -> anyhow::Result<Engine> {
    let memory = settings.memory.as_u64();
    let config = Config {
        cores: settings.cores,
        memory_bytes: memory - memory / RESERVED_MEMORY_DIVISOR,
        cache: Some(settings.data.join("summaries")),
        cache_bytes: settings.summary_cache.as_u64(),
        cores_per_query: settings.limits.cores_per_query,
        epoch_instructions: settings.limits.epoch_instructions,
    };
    Engine::start(
        NodeId(id.0),
        config,
        Arc::new(Recordings(shelf, health)),
        Arc::new(Network(links)),
    )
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
    roster.with_known(|members| engine.set_members(members.into_iter().map(member).collect()));
}

pub(crate) fn bury_the_dead(engine: &Engine, roster: &Roster) {
    set_members(engine, roster);
    roster.dead().for_each(|id| engine.bury(NodeId(id.0)));
}

#[async_trait::async_trait]
impl Library for Recordings {
    async fn open(&self, id: RecordingId) -> Result<Recording, contrail_recording::Error> {
        self.1.consulting_catalog(self.0.open(id)).await
    }
}

impl Transport for Network {
    fn send(&self, to: NodeId, lane: Lane, message: Bytes, mentions: BTreeSet<NodeId>) {
        let lane = match lane {
            Lane::Control => contrail_peers::Lane::Control,
            Lane::Bulk => contrail_peers::Lane::Bulk,
        };
        self.0.send(PeerId(to.0), lane, message, mentions.into_iter().map(|id| PeerId(id.0)));
    }
}
