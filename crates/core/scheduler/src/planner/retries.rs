//! What one job's failed tasks have taught: where the next attempt goes, with how much memory, and when the job fails.

use std::collections::BTreeMap;

use contrail_machine::Span;

use super::{
    verdicts::{Appetite, Attempt, Memory},
    workers::{Assignment, View, Workers},
};
use crate::{
    Failure, NodeId, Plan, TaskError, TaskKind,
    tuning::{DIVISION_FACTOR, DIVISIONS_MAX, MISSING_FILES_MAX},
};

/// Tells apart the pieces of work of one kind. Every attempt at a piece has the same key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetryKey {
    pub cut: u64,
    pub index: usize,
}

#[derive(Debug, Default)]
pub(super) struct Retries {
    appetites: BTreeMap<TaskKind, Appetite>,
    failures: BTreeMap<(TaskKind, RetryKey), Failures>,
    /// The bytes of the job's files on each worker.
    kept_bytes: BTreeMap<NodeId, u64>,
    /// The epochs over which a task did not fit, each with how often that has happened there.
    divided: Vec<(Span, u32)>,
}

#[derive(Debug, Default)]
struct Failures {
    attempts: Vec<Attempt>,
    missing_files: usize,
}

/// Where work that has failed goes, in place of the worker that its plan chose.
#[derive(Debug, Default)]
pub(super) struct Diversion {
    /// See [`Workers::last_resort`].
    pub(super) last_resort: Option<NodeId>,
    pub(super) roomiest: Option<NodeId>,
}

impl Retries {
    pub(super) fn appetite(&self, kind: TaskKind) -> Appetite {
        self.appetites.get(&kind).copied().unwrap_or_default()
    }

    pub(super) fn has_outgrown_memory(&self) -> bool {
        self.appetites.values().any(|appetite| appetite.bytes_min > 0)
    }

    /// Call it before tasks are started or judged, since the plan cannot be asked meanwhile.
    pub(super) fn note_files(&mut self, plan: &dyn Plan) {
        self.kept_bytes.clear();
        for file in plan.files() {
            let bytes = self.kept_bytes.entry(file.node).or_default();
            *bytes = bytes.saturating_add(file.bytes);
        }
    }

    pub(super) fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Returns an error if the work is not worth another attempt.
    pub(super) fn note_failure(
        &mut self,
        task: &Assignment,
        error: &TaskError,

        workers: &Workers,
    ) -> Result<(), Failure> {
        let (kind, memory) = (task.profile.kind, Memory::of(task, workers));
        let Some(key) = task.retry_key else { return Ok(()) };
        let failure = match error {
            TaskError::Preempted | TaskError::Unreachable(_) => return Ok(()),
            TaskError::OutOfMemory
                if !self.appetites.entry(kind).or_default().learn(memory, workers) =>
            {
                return Ok(());
            }
            TaskError::OutOfMemory => {
                let reason = format!("one of its tasks needs over {} MiB", memory.had_bytes >> 20);
                return Err(Failure::OverBudget(reason));
            }
            TaskError::Failed(
                failure @ (Failure::Recording(_) | Failure::Graph(_) | Failure::StoreFull(_)),
            ) => {
                return Err(failure.clone());
            }
            TaskError::Failed(failure) => failure.clone(),
            TaskError::Missing(_) => Failure::Interrupted("a disk keeps losing files".into()),
        };
        let failures = self.failures.entry((kind, key)).or_default();
        match error {
            TaskError::Missing(_) => failures.missing_files += 1,
            _ => failures.attempts.push(Attempt::new(task.worker, &failure)),
        }
        let Failures { attempts, missing_files } = &self.failures[&(kind, key)];
        let is_final = *missing_files >= MISSING_FILES_MAX
            || workers.are_convinced(attempts, self.appetite(kind), |worker, view| {
                self.room_left(worker, view)
            });
        if is_final { Err(failure) } else { Ok(()) }
    }

    /// Work that has found a disk too full goes to the worker on which its job has the most room left, of the sound ones
    /// that were not too full. It never goes straight back: failures in a row on one worker lead to no verdict.
    pub(super) fn diversion(&self, kind: TaskKind, key: RetryKey, workers: &Workers) -> Diversion {
        let Some(Failures { attempts, .. }) = self.failures.get(&(kind, key)) else {
            return Diversion::default();
        };
        let (appetite, room) =
            (self.appetite(kind), |worker, view: &View| self.room_left(worker, view));
        let full = Vec::from_iter(attempts.iter().filter_map(Attempt::full_worker));
        let others = workers.live().filter(|(worker, view)| {
            !full.is_empty()
                && view.capacity.is_sound()
                && workers.fits(appetite, view)
                && !workers.quarantine.withholds(*worker, view)
                && !full.contains(worker)
                && attempts.last().is_some_and(|last| last.worker != *worker)
        });
        Diversion {
            last_resort: workers.last_resort(attempts, appetite, room),
            roomiest: others
                .max_by_key(|(worker, view)| room(*worker, view))
                .map(|(worker, _)| worker),
        }
    }

    /// Notes that a task over one epoch has fitted nowhere. Returns whether shorter epochs are worth trying.
    ///
    /// A replay makes epochs as long as its own memory allows, and a pass may need many times as much. So that more
    /// memory turns no answer into a refusal, the next replay there seals as if it had less. Unlike even cuts, that
    /// ends an epoch after a large output, and not between that and its input, whose sets would then have to be carried.
    pub(super) fn divide(&mut self, span: Span) -> bool {
        let divisions = self.divisions_of(span);
        self.divided.extend((divisions < DIVISIONS_MAX).then_some((span, divisions + 1)));
        divisions < DIVISIONS_MAX
    }

    /// A replay of `span` should fill only one part in this many of its memory.
    pub(super) fn memory_divisor(&self, span: Span) -> usize {
        DIVISION_FACTOR.pow(self.divisions_of(span))
    }

    fn divisions_of(&self, span: Span) -> u32 {
        let earlier = self.divided.iter().filter(|(earlier, _)| earlier.overlaps(span));
        earlier.map(|&(_, divisions)| divisions).max().unwrap_or(0)
    }

    fn room_left(&self, worker: NodeId, view: &View) -> u64 {
        view.capacity
            .size
            .scratch_bytes
            .saturating_sub(self.kept_bytes.get(&worker).copied().unwrap_or(0))
    }
}
