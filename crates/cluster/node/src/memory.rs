//! How a node divides its `memory`. Every pool of the front process is sized here, and the engine
//! gets what is left, so that all of them can be full at once.

use contrail_catalog::{MANIFESTS_BYTES_MAX, Shelf};
use contrail_settings::{Limits, NodeSettings};
use contrail_store::ChunkCache;

use crate::http::CONNECTIONS_BYTES_MAX;
use crate::queries::COORDINATED_MAX;

const MIB: u64 = 1 << 20;
/// With less than this, or than five eighths of its memory, a node would have too little to replay with.
const ENGINE_BYTES_LEAST: u64 = 1536 * MIB;
/// For a KiB of a claim's label: as etcd sends it, and decoded.
const BYTES_PER_CLAIM: u64 = 4 << 10;

/// How many views are made at once.
pub(crate) const VIEWS: u64 = 4;
/// An explanation is not a saved query, and so counts in no share of a user's but this.
pub(crate) const EXPLANATIONS: u64 = 4;

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryPlan {
    /// Chunks need only last while neighbouring epochs start. The disk serves later readers.
    pub(crate) chunks: u64,
    /// Those being loaded, in use, and kept.
    pub(crate) open_recordings: u64,
    /// The node's copy of the catalog.
    catalog: u64,
    /// What each large answer needs on its way to the store.
    pub(crate) answer_writers: u64,
    /// Finished answers that wait a little for their reader.
    pub(crate) lingering_answers: u64,
    /// The parts that answers borrow beyond that, on their way to the store.
    pub(crate) written_parts: u64,
    pub(crate) requests: u64,
    pub(crate) bodies: u64,
    pub(crate) audit_entries: u64,
    pub(crate) streams: u64,
    /// The parts that streams have read from the store.
    pub(crate) read_parts: u64,
    pub(crate) large_sets: u64,
    memory: u64,
}

impl MemoryPlan {
    pub(crate) fn of_node(settings: &NodeSettings) -> MemoryPlan {
        let catalog = settings.limits.recordings_per_cluster.saturating_mul(BYTES_PER_CLAIM);
        let memory = settings.memory.as_u64();
        MemoryPlan { catalog: catalog.min(memory), ..MemoryPlan::of(memory) }
    }

    /// With the default limits.
    pub(crate) fn of(memory: u64) -> MemoryPlan {
        let part = |divisor: u64, least_mib: u64| (memory / divisor).max(least_mib * MIB);
        MemoryPlan {
            // It gives up to a quarter to the manifests that are being read, and a quarter of the rest to its list of files.
            chunks: (part(64, 0) - part(256, 0).min(MANIFESTS_BYTES_MAX)) / 4 * 3,
            open_recordings: Shelf::memory_for(part(160, 128)),
            catalog: Limits::default().recordings_per_cluster * BYTES_PER_CLAIM,
            answer_writers: part(64, 120),
            lingering_answers: part(512, 16),
            // One answer may borrow half, which carries 32 MiB past a stalled store.
            written_parts: part(64, 96),
            requests: part(128, 128),
            // Saving the largest manifest takes three quarters of the least.
            bodies: part(128, 64),
            audit_entries: 64 * MIB,
            streams: part(16, 64).min(512 * MIB),
            read_parts: part(128, 64),
            large_sets: part(128, 64),
            memory,
        }
    }

    /// For the engine and its executors.
    pub(crate) fn engine(&self) -> u64 {
        let left = self.memory.saturating_sub(self.front() + CONNECTIONS_BYTES_MAX);
        left.max(ENGINE_BYTES_LEAST.min(self.memory / 8 * 5))
    }

    /// By how much a node passes its memory if every pool is full. Only a small one does.
    pub(crate) fn excess(&self) -> u64 {
        self.front() + CONNECTIONS_BYTES_MAX + self.engine() - self.memory
    }

    /// All pools, but not what connections hold before any pool has paid for it.
    pub(crate) fn front(&self) -> u64 {
        // With no `..`, a new pool cannot be left out.
        let MemoryPlan {
            chunks,
            open_recordings,
            catalog,
            answer_writers,
            lingering_answers,
            written_parts,
            requests,
            bodies,
            audit_entries,
            streams,
            read_parts,
            large_sets,
            memory: _,
        } = *self;
        let fixed = contrail_recording::PLANNING_BYTES_MAX
            + contrail_catalog::CHUNK_NAMES_BYTES
            + MANIFESTS_BYTES_MAX
            + contrail_answers::HASHED_SETS_BYTES_MAX
            + VIEWS * contrail_views::VIEW_BYTES_MAX
            + EXPLANATIONS * contrail_explain::OWN_BYTES
            + contrail_explain::BORROWED_BYTES_MAX
            + contrail_peers::QUEUED_BYTES_MAX as u64;
        let server = requests + bodies + audit_entries + streams + read_parts + large_sets;
        let beginnings = (COORDINATED_MAX * contrail_answers::UNCHARGED_BYTES_MAX) as u64;
        let answers = beginnings + answer_writers + written_parts + lingering_answers;
        ChunkCache::memory_for(chunks) + open_recordings + catalog + answers + server + fixed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn from_4_gib_on_all_pools_fit_and_a_large_node_leaves_most_to_the_engine() {
        for gib in [4, 5, 8, 24, 32, 256, 4096] {
            let (memory, plan) = (gib << 30, MemoryPlan::of(gib << 30));
            assert_eq!(plan.excess(), 0, "{plan:?}");
            assert!(gib < 24 || plan.engine() > memory / 6 * 5, "{plan:?}");
        }
        assert!(MemoryPlan::of(1 << 30).excess() > 0);
    }

    #[test]
    fn the_smallest_node_can_save_the_largest_manifest() {
        let needed = contrail_catalog::bytes_to_finish(contrail_recording::MAX_MANIFEST_BYTES);
        assert!(needed <= MemoryPlan::of(0).bodies);
    }

    #[test]
    fn the_plan_has_room_for_an_explanation() {
        /// What `contrail_explain` lets the text of one trail take.
        const TRAIL_BYTES: u64 = 64 * MIB;
        let plan = MemoryPlan::of(4 << 30);
        let for_other_work = [
            ChunkCache::memory_for(plan.chunks) + plan.open_recordings + plan.catalog,
            plan.answer_writers + plan.lingering_answers + plan.written_parts,
            plan.requests + plan.bodies + plan.audit_entries,
            plan.streams + plan.read_parts + plan.large_sets,
            contrail_recording::PLANNING_BYTES_MAX + contrail_catalog::CHUNK_NAMES_BYTES,
            contrail_answers::HASHED_SETS_BYTES_MAX + contrail_peers::QUEUED_BYTES_MAX as u64,
            (COORDINATED_MAX * contrail_answers::UNCHARGED_BYTES_MAX) as u64,
            VIEWS * contrail_views::VIEW_BYTES_MAX,
            MANIFESTS_BYTES_MAX,
        ];
        let left = plan.front() - for_other_work.iter().sum::<u64>();
        assert!(left >= TRAIL_BYTES, "explanations have {left} bytes");
    }
}
