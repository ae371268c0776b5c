//! Keeps a job from failing as over budget while the only node that is large enough is away.
//!
//! Such a job is *held*: it starts nothing until no larger worker is away, and then tries the same work again. If that
//! takes too long it fails as [`Failure::NodeAway`], and its coordinator submits it anew.

use super::{
    JobEntry,
    workers::{State, View, Workers},
};
use crate::{
    Failure, NodeId, NodeSize, Resource, StoreAccess,
    tuning::{LARGER_DISK_FACTOR, LARGER_WORKER_AWAITED, SUSPECT_AFTER},
    units::Tick,
};

/// Whether a node that is away has more of a resource than any worker at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Larger {
    None,
    /// A member has never reported, and so may be of any size.
    Perhaps,
    Known,
}

impl JobEntry {
    /// Holds a job that is over budget, or returns what it fails with.
    pub(super) fn hold(
        &mut self,
        lacking: Resource,
        reason: String,
        workers: &Workers,
    ) -> Result<(), Failure> {
        match workers.larger_node(lacking) {
            Larger::Perhaps | Larger::Known if self.ticks_held < LARGER_WORKER_AWAITED => {
                self.held_for = Some(lacking);
                Ok(())
            }
            Larger::Known => Err(Failure::NodeAway(reason)),
            Larger::Perhaps | Larger::None => Err(Failure::OverBudget(reason)),
        }
    }

    pub(super) fn tick_hold(&mut self, workers: &Workers) {
        let Some(lacking) = self.held_for else { return };
        self.ticks_held += 1;
        if self.ticks_held >= LARGER_WORKER_AWAITED || workers.larger_node(lacking) == Larger::None
        {
            (self.held_for, self.must_plan) = (None, true);
        }
    }
}

impl Workers {
    /// Clients learn of a change of members at different moments, so the largest size is kept for a while.
    pub(super) fn note_absent(&mut self, size: NodeSize, now: Tick) {
        let (known, heard_at) = self.absent;
        self.absent = match size.max(known) == size || now.since(heard_at) >= SUSPECT_AFTER {
            true => (size, now),
            false => (size.max(known), heard_at),
        };
    }

    fn larger_node(&self, lacking: Resource) -> Larger {
        let (mut at_hand, mut away, mut has_stranger) = (NodeSize::default(), self.absent.0, false);
        for (&worker, view) in &self.views {
            let most = if self.is_at_hand(worker, view) { &mut at_hand } else { &mut away };
            *most = view.capacity.size.max(*most);
            has_stranger |= view.capacity.cores == 0;
        }
        let is_known = match lacking {
            Resource::Memory => away.task_memory_bytes > at_hand.task_memory_bytes,
            Resource::Disk => {
                away.scratch_bytes as f64 > at_hand.scratch_bytes as f64 * LARGER_DISK_FACTOR
            }
        };
        match (is_known, has_stranger) {
            (true, _) => Larger::Known,
            (false, true) => Larger::Perhaps,
            (false, false) => Larger::None,
        }
    }

    /// Whether the worker can be given work that no other can take.
    pub(super) fn is_at_hand(&self, worker: NodeId, view: &View) -> bool {
        view.state == State::Live
            && view.capacity.store != StoreAccess::Lost
            && !view.capacity.is_sick
            && !self.quarantine.withholds(worker, view)
    }
}
