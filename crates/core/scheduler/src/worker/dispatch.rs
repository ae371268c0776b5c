//! Who gets the cores and the memory. There is one order of tasks, and it decides both.

use std::{collections::BTreeMap, sync::Arc};

use super::{Worker, entry::State};
use crate::{
    Class, Effect, Event, Grant, JobId, Output, Phase, Stage, Task, TaskId, Work,
    peer::Context,
    tuning::{LOOKUPS_PER_CORE, SLICE_CYCLE},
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
    pub(super) arrival: Arrival,
    /// When the job will want the result.
    pub(super) rank: u64,
    pub(super) is_replay: bool,
}

/// A job's ticket, and its ID to order those that came at the same moment.
pub(super) type Arrival = (u64, JobId);

impl Priority {
    fn tier(self) -> (Class, u32) {
        (self.class, self.level)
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
                let is_among_replays = is_replay || (is_rows && job.is_cold);
                let (arrival, rank) = (job.arrival, order.rank);
                let priority =
                    Priority { class, level, is_among_replays, arrival, rank, is_replay };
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
        let mut queue: Vec<(Priority, TaskId)> =
            priorities.iter().map(|(&id, &priority)| (priority, id)).collect();
        queue.retain(|(_, id)| !self.tasks[id].has_ended());
        let favoured = favoured_class(context.now);
        queue.sort_by_key(|&(priority, id)| {
            (priority.class != Class::Lookup && Some(priority.class) != favoured, priority, id)
        });

        let cores = context.limits.cores as usize;
        let (mut free_cores, mut free_lookups) = (cores, cores * LOOKUPS_PER_CORE);
        // Once a task waits for memory, none behind it may take any.
        let mut memory_goes_before = None::<Priority>;
        let mut tiers = queue
            .iter()
            .filter(|one| one.0.class != Class::Lookup || one.0.is_replay)
            .map(|one| one.0.tier());
        let is_contested = tiers.next().is_some_and(|first| tiers.any(|tier| tier != first));
        for &(priority, id) in &queue {
            let is_lookup = priority.class == Class::Lookup && !priority.is_replay;
            let places = if is_lookup { &mut free_lookups } else { &mut free_cores };
            let mut may_run = *places > 0 && !self.is_held_back(id);
            let entry = &self.tasks[&id];
            let is_waiting = entry.state == State::Waiting;
            let wanted = match entry.state {
                State::Waiting => {
                    Some(self.pool.size_for(&entry.task, priority.class, is_contested))
                }
                State::Dying => None,
                _ => entry.wanted_bytes,
            };
            if let Some(bytes) = wanted.filter(|_| may_run) {
                // All later stages wait for a serial one, so it may crowd the tasks beside it.
                let is_serial =
                    matches!(entry.task.work, Work::Epochs { stage, .. } if stage.is_serial());
                let threads = if is_serial { cores } else { 1 + cores.saturating_sub(queue.len()) };
                may_run = memory_goes_before.is_none_or(|first| priority < first)
                    && self.find_memory((id, bytes), priority, &queue, context);
                match (may_run, is_waiting) {
                    (true, true) => {
                        self.start(id, priority.class, (bytes, threads as u32), context)
                    }
                    (true, false) => self.grow(id, (priority.class, bytes), context),
                    (false, _) => {
                        memory_goes_before =
                            Some(memory_goes_before.unwrap_or(priority).min(priority));
                    }
                }
            }
            let entry = self.tasks.get_mut(&id).expect("it is queued");
            match (&entry.state, may_run) {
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

    /// How many cores no task of `class`, or of a better one, wants.
    pub(super) fn idle_cores(&self, class: Class, cores: u32) -> u32 {
        let mut idle = cores;
        for (priority, id) in &self.queue {
            let is_lookup = priority.class == Class::Lookup && !priority.is_replay;
            if priority.class > class || is_lookup {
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
    fn is_held_back(&self, id: TaskId) -> bool {
        let unread = self.tasks[&id].outputs.iter().rev().map_while(|output| match output {
            Output::Text(text) => text.stored().filter(|file| self.scratch.contains_key(&file.id)),
            _ => None,
        });
        unread.map(|file| file.bytes).sum::<u64>() > self.limits.unread_text_bytes
    }

    /// Whether the task's memory is there now. If not, takes it from tasks that come later in the
    /// order, provided that they belong to a later job or are not running, and that they have enough.
    fn find_memory(
        &mut self,
        (own, bytes): (TaskId, u64),
        priority: Priority,
        queue: &[(Priority, TaskId)],
        context: &mut Context,
    ) -> bool {
        let fits = |leaving: &[TaskId]| {
            self.pool.fits(bytes, priority.class, leaving)
                && (!priority.is_replay || self.pool.spares_passes(bytes, leaving))
        };
        if fits(&[own]) {
            return true;
        }
        let is_dying = |id: &TaskId| self.tasks[id].state == State::Dying;
        let mut leaving: Vec<TaskId> =
            self.tasks.keys().copied().filter(is_dying).chain([own]).collect();
        let already_leaving = leaving.len();
        let is_queued_behind =
            |other: &Priority| other.tier() == priority.tier() && other.arrival > priority.arrival;
        let mut victims: Vec<_> = (queue.iter().copied())
            .filter(|(other, id)| match self.tasks[id].state {
                State::Running => {
                    other.tier() > priority.tier() || (*other > priority && is_queued_behind(other))
                }
                State::Suspended => *other > priority,
                _ => false,
            })
            .collect();
        // Later jobs of the same class go first, or a queue of them would keep a worse class from ever
        // finishing a task.
        victims.sort_by_key(|&(other, id)| (is_queued_behind(&other), other, id));
        while !fits(&leaving) {
            let Some((_, victim)) = victims.pop() else { return false };
            leaving.push(victim);
        }
        for &victim in &leaving[already_leaving..] {
            let entry = &self.tasks[&victim];
            let event = Event::Preempted { task: victim, memory_bytes: entry.memory_bytes };
            context.log(entry.job_id, event);
            self.kill(victim, context);
        }
        false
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

/// The class that goes ahead of `Interactive` during this tick, so that no class starves.
fn favoured_class(now: Tick) -> Option<Class> {
    match (now.0 % (SLICE_CYCLE / 2), now.0 % SLICE_CYCLE) {
        (0, _) => Some(Class::Batch),
        (1, _) => Some(Class::Bulk),
        (_, 2) => Some(Class::Background),
        _ => None,
    }
}
