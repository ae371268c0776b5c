//! Telling a guest that is idle from one whose newest events are not saved yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use contrail_machine::{Event, InstructionCount};

/// Where a running recorder's newest event is. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LatestEvent(Arc<AtomicU64>);

impl LatestEvent {
    /// Whether a length of so many instructions has every event so far.
    pub fn is_within(&self, length: InstructionCount) -> bool {
        self.instruction() < length
    }

    /// A longer length than this has every event so far.
    pub fn instruction(&self) -> InstructionCount {
        InstructionCount(self.0.load(Ordering::Relaxed))
    }

    pub(super) fn set(&self, event: &Event) {
        self.0.store(event.instruction.0, Ordering::Relaxed);
    }

    /// The guest goes on unrecorded, so no length will ever have all of its events.
    pub(super) fn lose_track(&self) {
        self.0.store(u64::MAX, Ordering::Relaxed);
    }
}
