//! Dropping the start of a run from its later manifests. The recorder deletes nothing: whoever keeps the
//! earlier lengths decides when those go.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use contrail_machine::InstructionCount;

use crate::Start;

/// Tells a running recorder how much of its past to list. Clones share the order.
#[derive(Clone, Debug, Default)]
pub struct Retention(Arc<Mutex<Option<RetentionOrder>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionOrder {
    /// Manifests are to begin at the last key checkpoint up to here.
    pub keep_from: InstructionCount,
    /// Where the last length ends that is safely kept. No manifest leaves out anything later.
    pub saved: InstructionCount,
    /// A key is taken this often, since a quiet guest might otherwise have none for months.
    pub key_period: Duration,
}

/// The places at which later manifests could begin.
pub(super) struct Starts {
    retention: Retention,
    /// Ascending, and all after the current start.
    candidates: VecDeque<Candidate>,
    last_added: Instant,
}

/// A key checkpoint at which all chunks were ended.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) start: Start,
    /// What the manifest's entries before it take, at least.
    pub(super) listed_bytes: u64,
}

impl Retention {
    /// With `None`, the recorder drops nothing further.
    pub fn set(&self, order: Option<RetentionOrder>) {
        *self.0.lock().expect("no holder panics") = order;
    }

    pub fn order(&self) -> Option<RetentionOrder> {
        *self.0.lock().expect("no holder panics")
    }
}

impl Starts {
    pub(super) fn new(retention: Retention) -> Starts {
        Starts { retention, candidates: VecDeque::new(), last_added: Instant::now() }
    }

    pub(super) fn wants_key(&self) -> bool {
        self.retention.order().is_some_and(|order| self.last_added.elapsed() >= order.key_period)
    }

    pub(super) fn add(&mut self, candidate: Candidate) {
        self.candidates.push_back(candidate);
        self.last_added = Instant::now();
    }

    /// The latest that the order asks for, if that is a new one. A manifest that `is_crowded` drops
    /// about half even before its time, since the recording would otherwise end.
    pub(super) fn take_due(&mut self, is_crowded: bool) -> Option<Candidate> {
        let RetentionOrder { keep_from, saved, .. } = self.retention.order()?;
        let safe = self.candidates.partition_point(|it| it.start.instructions < saved);
        let old = self.candidates.partition_point(|it| it.start.instructions <= keep_from);
        let due = old.min(safe).max(if is_crowded { safe.div_ceil(2) } else { 0 });
        self.candidates.drain(..due).next_back()
    }
}
