//! When work is itself to blame for failing. One small or sick machine must not fail a job.

use std::{
    collections::BTreeSet,
    mem::{Discriminant, discriminant},
};

use super::workers::{Assignment, View, Workers};
use crate::{
    Failure, NodeId,
    policy::next_reservation,
    tuning::{ATTEMPTS_MAX, RESERVATION_GROWTH, TURNS_MAX},
};

/// What running out of memory has shown of some kind of work.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Appetite {
    /// What it asks for from now on.
    pub(super) bytes_min: u64,
    /// It does not fit on a worker that can give a task no more than this.
    too_small_bytes: u64,
}

/// The memory of a task that has ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct Memory {
    pub(super) asked_bytes: u64,
    pub(super) had_bytes: u64,
    /// The most that its worker could have given.
    pub(super) worker_bytes: u64,
}

/// One failure of some work.
#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub(super) worker: NodeId,
    kind: Discriminant<Failure>,
}

impl Appetite {
    /// For a task that ran out of memory. Returns whether the work fits on no live worker.
    ///
    /// A task that grew to the worker's limit proves nothing: it planned for less, and its executor may have
    /// held what earlier tasks left. One that asks for all has a fresh executor.
    pub(super) fn learn(&mut self, memory: Memory, workers: &Workers) -> bool {
        let wanted = memory.had_bytes.saturating_mul(RESERVATION_GROWTH);
        self.bytes_min =
            self.bytes_min.max(next_reservation(memory.had_bytes, wanted, memory.worker_bytes));
        if memory.asked_bytes < memory.worker_bytes {
            return false;
        }
        self.too_small_bytes = self.too_small_bytes.max(memory.worker_bytes);
        memory.worker_bytes >= workers.largest_bytes()
    }
}

impl Memory {
    pub(super) fn of(task: &Assignment, workers: &Workers) -> Memory {
        let worker_bytes = workers.views[&task.worker].capacity.size.task_memory_bytes;
        Memory { asked_bytes: task.memory_bytes_min, had_bytes: task.memory_bytes, worker_bytes }
    }
}

impl Attempt {
    pub(super) fn new(worker: NodeId, failure: &Failure) -> Attempt {
        Attempt { worker, kind: discriminant(failure) }
    }

    /// Its worker, if that had no room for the work's files.
    pub(super) fn full_worker(&self) -> Option<NodeId> {
        (self.kind == discriminant(&Failure::OverBudget(String::new()))).then_some(self.worker)
    }
}

impl Workers {
    /// Whether such work is worth trying there. If it fits nowhere, that is shown on the largest worker.
    pub(super) fn fits(&self, appetite: Appetite, view: &View) -> bool {
        let bytes = view.capacity.size.task_memory_bytes;
        bytes > appetite.too_small_bytes || bytes >= self.largest_bytes()
    }

    fn largest_bytes(&self) -> u64 {
        self.live().map(|(_, view)| view.capacity.size.task_memory_bytes).max().unwrap_or(0)
    }

    /// Whether work that has failed in these attempts, the latest last, is itself to blame.
    /// `room` is what a worker's disk has left for it.
    pub(super) fn are_convinced(
        &self,
        attempts: &[Attempt],
        appetite: Appetite,
        room: impl Fn(NodeId, &View) -> u64,
    ) -> bool {
        self.has_failed_enough(attempts, appetite)
            && self.last_resort(attempts, appetite, room).is_none()
    }

    /// Where work must go, however slow or busy that worker is, if ordinary placement would fail it or never end it.
    ///
    /// Work that finds disks too full goes to the roomiest that has not refused it, until the few roomiest of all
    /// have. And any work leaves a worker on which it keeps failing, whose core is ever the first to be free.
    ///
    /// So the work ends: each turn is short, and only a full disk, once for each worker, puts off a verdict.
    pub(super) fn last_resort(
        &self,
        attempts: &[Attempt],
        appetite: Appetite,
        room: impl Fn(NodeId, &View) -> u64,
    ) -> Option<NodeId> {
        let last = attempts.last()?;
        let has_failed_enough = self.has_failed_enough(attempts, appetite);
        let turn = attempts.iter().rev().take_while(|one| one.worker == last.worker);
        if !has_failed_enough && turn.count() < ATTEMPTS_MAX {
            return None;
        }
        let others = self.live().filter(|(worker, view)| {
            self.is_at_hand(*worker, view) && self.fits(appetite, view) && *worker != last.worker
        });
        let full = BTreeSet::from_iter(attempts.iter().filter_map(Attempt::full_worker));
        let refusals_with = |bytes: u64| {
            let refusers = self.live().filter(|(worker, _)| full.contains(worker));
            refusers.filter(|(worker, view)| room(*worker, view) >= bytes).count()
        };
        let open = others.clone().filter(|(worker, _)| !full.contains(worker));
        if last.full_worker().is_some()
            && let Some((bytes, roomiest)) =
                open.map(|(worker, view)| (room(worker, view), worker)).max()
            && refusals_with(bytes) < ATTEMPTS_MAX
        {
            return Some(roomiest);
        }
        let next = others.max_by_key(|(worker, view)| {
            let is_untried = attempts.iter().all(|one| one.worker != *worker);
            (view.capacity.is_sound(), is_untried, room(*worker, view))
        });
        next.filter(|_| !has_failed_enough).map(|(worker, _)| worker)
    }

    /// Failures in a row on one worker are one *turn*, since they may all be that worker's one sickness. The
    /// work must fail alike in several turns, and in more if a worker that could do it has not been tried.
    fn has_failed_enough(&self, attempts: &[Attempt], appetite: Appetite) -> bool {
        let Some(last) = attempts.last() else { return false };
        let able =
            self.live().filter(|(_, view)| view.capacity.is_sound() && self.fits(appetite, view));
        let able = Vec::from_iter(able.map(|(worker, _)| worker));
        if able.iter().all(|&worker| worker == last.worker) {
            return attempts.iter().filter(|one| one.worker == last.worker).count() >= ATTEMPTS_MAX;
        }
        let turns = |attempts: &[Attempt]| attempts.chunk_by(|a, b| a.worker == b.worker).count();
        let alike = Vec::from_iter(attempts.iter().copied().filter(|one| one.kind == last.kind));
        let tried = BTreeSet::from_iter(alike.iter().map(|one| one.worker));
        let has_tried_enough =
            tried.len() >= ATTEMPTS_MAX || able.iter().all(|worker| tried.contains(worker));
        (has_tried_enough && turns(&alike) >= ATTEMPTS_MAX) || turns(attempts) >= TURNS_MAX
    }
}
