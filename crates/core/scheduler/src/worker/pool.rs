//! The node's one pool of memory. Every byte of every executor is reserved here.

use std::collections::BTreeMap;

use super::entry::Entry;
use crate::{
    Class, Effect, ExecutorId, Footprint, Limits, TaskId, TaskSpec,
    context::Context,
    policy::next_reservation,
    tuning::{
        IDLE_EXECUTOR_LASTS, LOOKUPS_PER_CORE, RESERVATION_MIN, RESERVATION_STEP_DIVISOR,
        SHARES_PER_CORE,
    },
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Pool {
    limits: Limits,
    reservations: BTreeMap<TaskId, Reservation>,
    /// Executors with no task, which keep their buffers because fresh pages are slow to get.
    idle: Vec<IdleExecutor>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Reservation {
    pub(super) executor: ExecutorId,
    pub(super) bytes: u64,
    run: [u8; 32],
    is_lookup: bool,
    is_replay: bool,
    is_resident: bool,
}

#[derive(Debug)]
struct IdleExecutor {
    id: ExecutorId,
    /// The only run that it may serve.
    run: [u8; 32],
    bytes: u64,
    since: Tick,
    /// It holds a run's replay and its names, which take seconds to make again. So it is the last to be ended.
    is_resident: bool,
}

impl Pool {
    pub(super) fn new(limits: Limits) -> Pool {
        Pool { limits, reservations: BTreeMap::new(), idle: Vec::new() }
    }

    /// The most that one task can have.
    pub(super) fn task_bytes_max(&self) -> u64 {
        self.limits.task_memory_bytes()
    }

    /// For the tasks of a turn: a replay for each core, of the size that leaves room for another job's.
    pub(super) fn turn_bytes(&self) -> u64 {
        self.task_bytes_max() / SHARES_PER_CORE * (SHARES_PER_CORE - 1) / 2
    }

    /// What a task is given.
    pub(super) fn size_for(&self, task: &TaskSpec, class: Class, is_contested: bool) -> u64 {
        let cores = u64::from(self.limits.cores);
        let share = self.task_bytes_max() / cores / SHARES_PER_CORE;
        let whole = share * (SHARES_PER_CORE - 1);
        let large = whole / if is_contested { 2 } else { 1 };
        let usual = match (task.profile.footprint, class) {
            // With only its least, a replay seals several times as many summaries.
            (Footprint::Logging, _) if task.replay.is_some() => {
                (task.memory_bytes_min / 2).saturating_mul(3).clamp(large, whole)
            }
            (Footprint::Logging, _) => large,
            (Footprint::Buffers { least, most }, _) => {
                let has_replays = self.reservations.values().any(|held| held.is_replay);
                large.min(task.memory_bytes_min.saturating_add(if has_replays {
                    least
                } else {
                    most
                }))
            }
            (_, Class::Lookup) => self.lookup_bytes() / cores / (LOOKUPS_PER_CORE as u64 / 2),
            (Footprint::Large, _) => large,
            (Footprint::Small, _) => share,
        };
        usual.max(RESERVATION_MIN).max(task.memory_bytes_min).min(self.task_bytes_max())
    }

    /// What a task is given once it has filled `bytes`. `None` if that was the most.
    pub(super) fn size_after(&self, bytes: u64) -> Option<u64> {
        let step = (bytes / RESERVATION_STEP_DIVISOR).max(RESERVATION_MIN);
        let all = self.task_bytes_max();
        (bytes < all).then(|| next_reservation(bytes, bytes + step, all).min(all))
    }

    /// Whether `bytes` more fit, once the tasks that are `leaving` have gone.
    pub(super) fn fits(&self, bytes: u64, class: Class, leaving: &[TaskId]) -> bool {
        let (mut all, mut others) = (bytes, bytes);
        for (_, held) in self.reservations.iter().filter(|(id, _)| !leaving.contains(id)) {
            all += held.bytes;
            others += if held.is_lookup { 0 } else { held.bytes };
        }
        all <= self.limits.memory_bytes
            && (class == Class::Lookup || others <= self.task_bytes_max())
    }

    /// Whether a replay of `bytes` would still leave the passes their shares. Suspended replays of several classes
    /// could otherwise fill the pool, and each hop of a pass would have to kill one and wait for its memory.
    pub(super) fn spares_passes(&self, bytes: u64, leaving: &[TaskId]) -> bool {
        let staying = self.reservations.iter().filter(|(id, _)| !leaving.contains(id));
        let replays = staying.filter(|(_, held)| held.is_replay).map(|(_, held)| held.bytes);
        let spared = self.task_bytes_max() / SHARES_PER_CORE;
        replays.clone().count() < self.limits.cores as usize
            || replays.sum::<u64>() + bytes + spared <= self.task_bytes_max()
    }

    /// The bytes must [fit](Pool::fits). Idle executors are ended as far as that takes.
    pub(super) fn reserve(
        &mut self,
        id: TaskId,
        entry: &Entry,
        (class, bytes): (Class, u64),
        context: &mut Context,
    ) -> Reservation {
        assert!(self.fits(bytes, class, &[]), "a task starts only with its memory");
        let (task, run) = (&entry.task, entry.job.series.run);
        let (is_lookup, is_replay) = (class == Class::Lookup, task.logs_in_bulk());
        if task.memory_bytes_min >= self.task_bytes_max() {
            // If it fails, the work is taken not to fit here. What earlier tasks have left must not be the cause.
            self.retire_idle(context);
        }
        // Only these tasks can use the buffers that another has left, and they are the large ones.
        self.idle.sort_by_key(|idle| idle.bytes);
        let is_reusable = |idle: &IdleExecutor| idle.run == run && idle.bytes <= bytes;
        let reused = match is_replay || matches!(task.profile.footprint, Footprint::Buffers { .. })
        {
            true => self.idle.iter().rposition(is_reusable),
            false => self.idle.iter().position(is_reusable),
        };
        let executor = match reused {
            Some(index) => self.idle.remove(index).id,
            None => ExecutorId(context.next_serial()),
        };
        let is_resident = entry.job.is_resident;
        let reservation = Reservation { executor, bytes, run, is_lookup, is_replay, is_resident };
        self.hold(id, reservation, context)
    }

    /// The bytes must fit in place of the task's own.
    pub(super) fn grow(&mut self, id: TaskId, (class, bytes): (Class, u64), context: &mut Context) {
        assert!(self.fits(bytes, class, &[id]), "a task grows only into free memory");
        let is_lookup = class == Class::Lookup;
        self.hold(id, Reservation { bytes, is_lookup, ..self.reservations[&id] }, context);
    }

    fn hold(&mut self, id: TaskId, reservation: Reservation, context: &mut Context) -> Reservation {
        self.reservations.insert(id, reservation);
        self.idle.sort_by_key(|idle| (!idle.is_resident, idle.bytes));
        while self.held_bytes() > self.limits.memory_bytes {
            let largest = self.idle.pop().expect("the reservations fit");
            context.effects.push(Effect::Retire(largest.id));
        }
        reservation
    }

    /// `retained_bytes` is `None` if the executor is gone.
    pub(super) fn free(&mut self, id: TaskId, retained_bytes: Option<u64>, context: &mut Context) {
        let Reservation { executor: id, bytes, run, is_resident, .. } =
            self.reservations.remove(&id).expect("every running task has a reservation");
        let since = context.now;
        match retained_bytes.filter(|&retained| retained <= bytes) {
            Some(bytes) => self.idle.push(IdleExecutor { id, run, bytes, since, is_resident }),
            None => context.effects.push(Effect::Retire(id)),
        }
        // Each run leaves executors of its own, so no more are kept than could all run at once.
        if self.idle.len() > self.limits.cores as usize * (1 + LOOKUPS_PER_CORE) {
            let residents = self.idle.iter().filter(|idle| idle.is_resident).count();
            let are_residents_few = 2 * residents < self.idle.len();
            self.idle.sort_by_key(|idle| (idle.is_resident && are_residents_few, idle.since));
            context.effects.push(Effect::Retire(self.idle.remove(0).id));
        }
    }

    pub(super) fn retire_idle(&mut self, context: &mut Context) {
        context.effects.extend(self.idle.drain(..).map(|idle| Effect::Retire(idle.id)));
    }

    pub(super) fn retire_unused(&mut self, context: &mut Context) {
        let now = context.now;
        for idle in self.idle.extract_if(.., |idle| now.since(idle.since) > IDLE_EXECUTOR_LASTS) {
            context.effects.push(Effect::Retire(idle.id));
        }
    }

    pub(super) fn reserved_bytes(&self) -> u64 {
        self.reservations.values().map(|reservation| reservation.bytes).sum()
    }

    pub(super) fn has_reservation(&self, id: TaskId) -> bool {
        self.reservations.contains_key(&id)
    }

    pub(super) fn check_invariants(&self, tasks_with_memory: usize) {
        assert!(self.held_bytes() <= self.limits.memory_bytes, "limit: the pool is overdrawn");
        assert!(self.fits(0, Class::Bulk, &[]), "limit: the lookups' memory has been taken");
        assert_eq!(self.reservations.len(), tasks_with_memory, "leak: a reservation has no task");
    }

    fn held_bytes(&self) -> u64 {
        self.reserved_bytes() + self.idle.iter().map(|idle| idle.bytes).sum::<u64>()
    }

    fn lookup_bytes(&self) -> u64 {
        self.limits.memory_bytes - self.task_bytes_max()
    }
}
