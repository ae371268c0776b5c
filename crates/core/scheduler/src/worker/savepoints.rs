//! The latest savepoint that each query has left here.
//!
//! Unlike a job's other state, a savepoint outlives its planner and its coordinator for a while, so that their
//! successors can go on from it.

use std::collections::BTreeMap;

use crate::{JobSpec, QueryId, Stored, Tick, message::KeptSavepoint, tuning::SAVEPOINT_LASTS};

#[derive(Debug, Default)]
pub(super) struct Savepoints(BTreeMap<QueryId, Entry>);

#[derive(Debug)]
struct Entry {
    kept: KeptSavepoint,
    fingerprint: [u8; 32],
    wanted_at: Tick,
}

impl Savepoints {
    pub(super) fn insert(&mut self, query: QueryId, job: &JobSpec, kept: KeptSavepoint, now: Tick) {
        self.0.insert(query, Entry { kept, fingerprint: job.fingerprint, wanted_at: now });
    }

    /// The ranges of an answer that is read on demand share their query's ID, so the job is compared too.
    pub(super) fn of(&self, query: QueryId, job: &JobSpec) -> Option<KeptSavepoint> {
        let entry = self.0.get(&query).filter(|entry| entry.fingerprint == job.fingerprint)?;
        Some(entry.kept.clone())
    }

    pub(super) fn files(&self) -> impl Iterator<Item = &Stored> {
        self.0.values().flat_map(|entry| &entry.kept.savepoint.files)
    }

    /// For a query that has a client.
    pub(super) fn note_wanted(&mut self, query: QueryId, now: Tick) {
        self.0.entry(query).and_modify(|entry| entry.wanted_at = now);
    }

    pub(super) fn tick(&mut self, now: Tick) {
        self.0.retain(|_, entry| now.since(entry.wanted_at) < SAVEPOINT_LASTS);
    }
}
