//! Who gets the cores and the memory. There is one order of tasks, and it decides both.

use std::{collections::BTreeMap, sync::Arc};

use super::{Worker, entry::State};
use crate::{
    Class, Effect, Event, Grant, JobId, Output, Phase, Stage, Task, TaskId, UserId, Work,
    peer::Context,
    tuning::{LOOKUPS_PER_CORE, SLICE_CYCLE, YIELDING_LASTS_MAX},
    units::Tick,
};

/// The least goes first. The fields are compared in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    pub(super) class: Class,
    pub(super) level: u32,
    /// Passes go before replays, since they are short and free the summaries that they cross. But the rows of a
    /// job that waits for a replay stand among the replays: they may wait for their reader, and it for that replay.
    is_among_replays: bool,
    /// Its job's ticket, or a later one if its user has had a turn since.
    turn: u64,
    pub(super) arrival: Arrival,
    /// When the job will want the result.
    rank: u64,
    pub(super) is_replay: bool,
    pub(super) user: UserId,
    /// Later queries must leave its job a share. A long one keeps that right when it is served in a later class.
    pub(super) keeps_share: bool,
}

/// A job's ticket, and its ID to order those that came at the same moment.
pub(super) type Arrival = (u64, JobId);

/// What a search for a task's memory has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Memory {
    Free,
    /// It is free once some tasks have died.
    Coming,
    Lacking,
}

impl Priority {
    pub(super) fn tier(self) -> (Class, u32) {
        (self.class, self.level)
    }

    /// Its job's place within the tier.
    pub(super) fn place(self) -> (u64, Arrival) {
        (self.turn, self.arrival)
    }

    pub(super) fn job(self) -> JobId {
        self.arrival.1
    }

    /// Such a task has a place beside the cores.
    pub(super) fn is_lookup(self) -> bool {
        self.class == Class::Lookup && !self.is_replay
    }

    fn is_queued_behind(self, other: Priority) -> bool {
        self.tier() == other.tier() && self.place() > other.place()
    }
}

impl Worker {
    /// The tasks that some planner wants, each with the best claim on it.
    pub(super) fn priorities(&self) -> BTreeMap<TaskId, Priority> {
        let mut priorities = BTreeMap::new();
        for session in self.sessions.values() {
            for (id, order) in &session.tasks {
                let (Some(job), Some(entry)) = (session.jobs.get(&order.job), self.tasks.get(id))
                else {
                    continue;
                };
                let ((class, level), is_replay) = (job.tier, entry.replay.is_some());
                let is_rows = matches!(entry.task.work, Work::Epochs { stage: Stage::Rows, .. });
                let priority = Priority {
                    class,
                    level,
                    is_among_replays: is_replay || (is_rows && job.is_cold),
                    turn: job.turn,
                    arrival: job.arrival,
                    rank: order.rank,
                    is_replay,
                    user: job.job.user,
                    keeps_share: class.min(job.class) <= Class::Batch,
                };
                let best = priorities.entry(*id).or_insert(priority);
                *best = priority.min(*best);
            }
        }
        priorities
    }

    /// Runs the first tasks that have a core and memory, and suspends all others.
    pub(super) fn dispatch(
        &mut self,
        priorities: &BTreeMap<TaskId, Priority>,
        context: &mut Context,
    ) {
        let queue = self.queue_for_now(priorities, context.now);
        let cores = context.limits.cores as usize;
        let (mut free_cores, mut free_lookups) = (cores, cores * LOOKUPS_PER_CORE);
        // Once a task waits for memory, none behind it may take any. What is freed for the lease is its own.
        let (mut memory_goes_before, mut is_freed_for_lease) = (None::<Priority>, false);
        let mut tiers = queue.iter().filter(|one| !one.0.is_lookup()).map(|one| one.0.tier());
        let is_contested = self.floor.is_in_demand()
            || tiers.next().is_some_and(|first| tiers.any(|tier| tier != first));
        for &(priority, id) in &queue {
            let places = if priority.is_lookup() { &mut free_lookups } else { &mut free_cores };
            let has_place = *places > 0 && !self.is_held_back(id);
            let entry = &self.tasks[&id];
            let wanted = match entry.state {
                State::Waiting => {
                    Some(self.pool.size_for(&entry.task, priority.class, is_contested))
                }
                State::Dying => None,
                _ => entry.wanted_bytes,
            };
            let mut memory = Memory::Free;
            if let Some(bytes) = wanted.filter(|_| has_place) {
                let may_take = memory_goes_before.is_none_or(|first| priority < first)
                    && (!is_freed_for_lease || priority.is_lookup());
                memory = match may_take {
                    true => self.find_memory((id, bytes), priority, &queue, context),
                    false => Memory::Lacking,
                };
                if memory == Memory::Free {
                    self.give_memory((id, bytes), priority.class, queue.len(), context);
                } else {
                    memory_goes_before = Some(memory_goes_before.unwrap_or(priority).min(priority));
                    is_freed_for_lease |= memory == Memory::Coming && self.floor.goes_first(id);
                }
            }
            let entry = self.tasks.get_mut(&id).expect("it is queued");
            entry.lacks_memory = memory == Memory::Lacking;
            match (&entry.state, has_place && memory == Memory::Free) {
                (State::Running, false) => {
                    entry.state = State::Suspended;
                    context.effects.push(Effect::Suspend(id));
                }
                (State::Suspended, true) => {
                    entry.state = State::Running;
                    context.effects.push(Effect::Resume(id));
                }
                _ => {}
            }
            *places -= usize::from(entry.state == State::Running);
        }
        self.queue = queue;
    }

    /// The unfinished tasks in the one order, but for those whose turn it is to go ahead.
    fn queue_for_now(
        &mut self,
        priorities: &BTreeMap<TaskId, Priority>,
        now: Tick,
    ) -> Vec<(Priority, TaskId)> {
        let mut queue = Vec::from_iter(priorities.iter().map(|(&id, &priority)| (priority, id)));
        queue.retain(|(_, id)| !self.tasks[id].has_ended());
        queue.sort();
        self.fill_lease(&queue, now);
        let favoured = favoured_class(now);
        queue.sort_by_key(|&(priority, id)| {
            let is_favoured = Some(priority.class) == favoured && !priority.is_replay;
            let is_yielding = self.tasks[&id].yields_until.is_some_and(|until| now < until);
            (
                !is_yielding && !self.floor.goes_first(id),
                priority.class != Class::Lookup && !is_favoured,
            )
        });
        queue
    }

    /// How many cores no task of `class`, or of a better one, wants.
    pub(super) fn idle_cores(&self, class: Class, cores: u32) -> u32 {
        let mut idle = cores;
        for (priority, id) in &self.queue {
            if priority.class > class || priority.is_lookup() {
                continue;
            }
            match self.tasks.get(id).map(|entry| &entry.state) {
                Some(State::Waiting) => return 0,
                Some(State::Running | State::Suspended) => idle = idle.saturating_sub(1),
                _ => {}
            }
        }
        idle
    }

    /// Whether the task has written more text than its client has been able to take.
    pub(super) fn is_held_back(&self, id: TaskId) -> bool {
        let files = self.tasks[&id].outputs.iter().rev().filter_map(|output| match output {
            Output::Text(text) => text.stored(),
            _ => None,
        });
        let unread = files.take_while(|file| self.scratch.contains_key(&file.id));
        unread.map(|file| file.bytes).sum::<u64>() > self.limits.unread_text_bytes
    }

    /// If the task's memory is not there now, takes it from others, provided that they have enough.
    fn find_memory(
        &mut self,
        (own, bytes): (TaskId, u64),
        priority: Priority,
        queue: &[(Priority, TaskId)],
        context: &mut Context,
    ) -> Memory {
        let fits = |leaving: &[TaskId]| {
            self.pool.fits(bytes, priority.class, leaving)
                && (!priority.is_replay || self.pool.spares_passes(bytes, leaving))
        };
        if fits(&[own]) {
            return Memory::Free;
        }
        let is_dying = |id: &TaskId| self.tasks[id].state == State::Dying;
        let mut leaving: Vec<TaskId> =
            self.tasks.keys().copied().filter(is_dying).chain([own]).collect();
        let (mut victims, mut chosen) = (self.victims_of((priority, own), queue), Vec::new());
        while !fits(&leaving) {
            let Some(victim) = victims.pop() else { return Memory::Lacking };
            leaving.push(victim.1);
            chosen.push(victim);
        }
        chosen.into_iter().for_each(|victim| self.preempt(victim, priority, context));
        Memory::Coming
    }

    /// An accepted query loses little work to a later one: its replay first seals what it has, unless a lookup waits.
    fn preempt(&mut self, (own, id): (Priority, TaskId), by: Priority, context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        let is_spared = own.keeps_share && own.arrival < by.arrival && by.class != Class::Lookup;
        let is_worth_it = entry.has_much_unsealed() || self.floor.has_lent(own.job());
        if let Some(cut) = entry.worthwhile_cut().filter(|_| is_spared && is_worth_it)
            && context.now
                < *entry.yields_until.get_or_insert(context.now.after(YIELDING_LASTS_MAX))
        {
            return self.stop_at(id, cut, context);
        }
        if own.arrival < by.arrival {
            entry.kills = (entry.kills.0 + 1, context.now);
        }
        context.log(entry.job_id, Event::Preempted { task: id, memory_bytes: entry.memory_bytes });
        self.kill(id, context);
    }

    /// The tasks that must give their memory to this one, the first to go last. They are later in the order, and
    /// belong to a later job or are not running. A task of the lease also takes what the best job does not need.
    fn victims_of(
        &self,
        (priority, own): (Priority, TaskId),
        queue: &[(Priority, TaskId)],
    ) -> Vec<(Priority, TaskId)> {
        let has_turn = self.floor.goes_first(own);
        let best = queue.iter().map(|one| one.0).filter(|one| !one.is_lookup()).min();
        let is_victim = |&(other, id): &(Priority, TaskId)| match self.tasks[&id].state {
            _ if id == own || self.floor.protects(id) => false,
            State::Running | State::Suspended if has_turn && self.floor.is_starved() => true,
            State::Running => {
                other.tier() > priority.tier()
                    || (other > priority && other.is_queued_behind(priority))
            }
            State::Suspended => {
                let is_spare = best.map(Priority::job) != Some(other.job()) && !other.is_lookup();
                other > priority || (has_turn && is_spare && !self.is_held_back(id))
            }
            _ => false,
        };
        let mut victims = Vec::from_iter(queue.iter().copied().filter(is_victim));
        // Later jobs of the same tier go first, or a queue of them would keep a worse one from ever
        // finishing a task.
        victims.sort_by_key(|&(other, id)| (other.is_queued_behind(priority), other, id));
        victims
    }

    fn give_memory(
        &mut self,
        (id, bytes): (TaskId, u64),
        class: Class,
        tasks_queued: usize,
        context: &mut Context,
    ) {
        let (entry, cores) = (&self.tasks[&id], context.limits.cores as usize);
        if entry.state != State::Waiting {
            return self.grow(id, (class, bytes), context);
        }
        // All later stages wait for a serial one, so it may crowd the tasks beside it.
        let is_serial = matches!(entry.task.work, Work::Epochs { stage, .. } if stage.is_serial());
        let threads = if is_serial { cores } else { 1 + cores.saturating_sub(tasks_queued) };
        self.start(id, class, (bytes, threads as u32), context);
    }

    fn grow(&mut self, id: TaskId, (class, bytes): (Class, u64), context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        self.pool.grow(id, (class, bytes), context);
        (entry.memory_bytes, entry.wanted_bytes) = (bytes, None);
        // If it is preempted, it starts again with as much.
        entry.task = Arc::new(Task { memory_bytes_min: bytes, work: entry.task.work.clone() });
        context.effects.push(Effect::Grow(id, bytes));
    }

    fn start(
        &mut self,
        id: TaskId,
        class: Class,
        (bytes, threads): (u64, u32),
        context: &mut Context,
    ) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        let reservation = self.pool.reserve(id, &entry.task, (class, bytes), context);
        (entry.state, entry.memory_bytes) = (State::Running, reservation.bytes);
        entry.started_at = context.trace_time;
        if let Some(meter) = &mut entry.replay {
            meter.report.position.phase = Phase::Restoring;
        }
        context.effects.push(Effect::Start(Grant {
            id,
            job_id: entry.job_id,
            job: entry.job.clone(),
            task: entry.task.clone(),
            executor: reservation.executor,
            memory_bytes: reservation.bytes,
            threads,
        }));
    }
}

/// The class whose passes go ahead of `Interactive` during this tick. A pass is a chain of short tasks, each of
/// which would otherwise wait for a lease.
fn favoured_class(now: Tick) -> Option<Class> {
    match (now.0 % (SLICE_CYCLE / 2), now.0 % SLICE_CYCLE) {
        (0, _) => Some(Class::Batch),
        (1, _) => Some(Class::Bulk),
        (_, 2) => Some(Class::Background),
        _ => None,
    }
}
