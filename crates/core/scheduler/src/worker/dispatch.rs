//! Who gets the cores and the memory. There is one order of tasks, and it decides both.

use std::{collections::BTreeMap, sync::Arc};

use super::{Session, Worker, admission::Vote, entry::State};
use crate::{
    Class, Effect, Event, Footprint, Grant, JobId, Output, Phase, Queue, TaskId,
    context::Context,
    policy::SHORT_TASKS_FIRST_EVERY,
    tuning::{LOOKUPS_PER_CORE, YIELDING_LASTS_MAX},
    units::Tick,
};

/// The least goes first. The fields are compared in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    pub(super) level: u32,
    /// A [resident](crate::JobSpec::is_resident) job's lookup goes before all others, which may be waiting for it.
    is_behind_residents: bool,
    /// Passes go before replays, since they are short and free the summaries that they cross. But the rows of a
    /// job that waits for a replay stand among the replays: they may wait for their reader, and it for that replay.
    /// A task that logs is a pass once it has its handover. Workers may disagree on the arrivals, and the tasks that wait in two
    /// jobs could otherwise each hold the memory for which the other's first one waits.
    is_among_replays: bool,
    /// What one job may need goes behind what a later one waits for.
    is_speculative: bool,
    pub(super) arrival: Arrival,
    /// When the job will want the result.
    rank: u64,
    pub(super) class: Class,
    is_replay: bool,
    /// Its job has not been admitted yet.
    pub(super) is_on_trial: bool,
    /// It may not run any more until its job is admitted.
    has_spent_trial: bool,
    pub(super) has_large_share: bool,
    pub(super) is_patient: bool,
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
    pub(super) fn job(self) -> JobId {
        self.arrival.1
    }

    /// Such a task has a place beside the cores.
    pub(super) fn is_lookup(self) -> bool {
        self.class == Class::Lookup && !self.is_replay
    }

    /// A scout reads little and its query waits for every byte, so replays come last, whatever their levels.
    fn read_level(self) -> u64 {
        u64::from(self.is_replay) << u32::BITS | u64::from(self.level)
    }

    fn is_queued_behind(self, other: Priority) -> bool {
        self.level == other.level && self.arrival > other.arrival
    }

    /// Jobs of neighbouring levels may be of nearly one size.
    pub(super) fn is_far_below(self, level: u32) -> bool {
        self.level > level.saturating_add(1)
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
                let (standing, is_replay) = (job.standing, entry.task.logs_in_bulk());
                let (is_rows, is_fed) =
                    (entry.task.profile.waits_for_reader, entry.task.carried.is_some());
                let is_on_trial = job.vote != Vote::Admitted;
                let priority = Priority {
                    level: if is_on_trial { 0 } else { standing.level },
                    is_behind_residents: !job.job.is_resident || standing.class != Class::Lookup,
                    is_among_replays: (is_replay && !is_fed) || (is_rows && standing.is_cold),
                    is_speculative: entry.task.profile.is_speculative,
                    arrival: job.arrival,
                    rank: order.rank,
                    class: if is_on_trial { Class::Lookup } else { standing.class },
                    is_replay,
                    is_on_trial,
                    has_spent_trial: is_on_trial && !self.is_on_trial(job),
                    has_large_share: standing.has_large_share,
                    is_patient: standing.is_patient,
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
        // A task that waits for the store lends its core to a pass, which needs no store.
        let (mut free_trials, mut lent_cores) = (cores, 0);
        // Once a task waits for memory, none behind it may take any. What is freed for a turn is its own.
        let (mut memory_goes_before, mut is_freed_for_turn) = (None::<Priority>, false);
        // The replays of one job that wait for memory which is coming, with how much each needs.
        let mut coming = Vec::<(JobId, u64)>::new();
        for &(priority, id) in &queue {
            let places = if priority.is_lookup() { &mut free_lookups } else { &mut free_cores };
            let borrows = *places == 0 && lent_cores > 0 && self.tasks[&id].may_borrow_core();
            let has_place = (*places > 0 || (borrows && !priority.is_lookup()))
                && (free_trials > 0 || !priority.is_on_trial)
                && !priority.has_spent_trial
                && !self.is_held_back(id);
            let entry = &self.tasks[&id];
            let wanted = match entry.state {
                State::Waiting if has_place => {
                    let is_contested = self.is_memory_contested(priority, &queue);
                    Some(self.pool.size_for(&entry.task, priority.class, is_contested))
                }
                State::Waiting | State::Dying => None,
                _ => entry.wanted_bytes,
            };
            let mut memory = Memory::Free;
            if let Some(bytes) = wanted.filter(|_| has_place) {
                let may_take = memory_goes_before.is_none_or(|first| priority < first)
                    && (!is_freed_for_turn || priority.is_lookup());
                let joins = priority.is_replay
                    && coming.len() < *places
                    && coming.first().is_some_and(|&(job, _)| job == priority.job());
                let earlier = coming.iter().filter(|_| joins).map(|&(_, bytes)| bytes);
                let all_bytes = bytes + earlier.sum::<u64>();
                // The victims of all its replays make way together, or each would begin a whole sealing later.
                memory = match may_take || joins {
                    true => self.find_memory((id, all_bytes), priority, &queue, context),
                    false => Memory::Lacking,
                };
                if memory == Memory::Coming && priority.is_replay && (joins || coming.is_empty()) {
                    coming.push((priority.job(), bytes));
                }
                if memory == Memory::Free {
                    self.give_memory((id, bytes), priority, queue.len(), context);
                } else if !priority.is_on_trial {
                    memory_goes_before = Some(memory_goes_before.unwrap_or(priority).min(priority));
                    is_freed_for_turn |= memory == Memory::Coming && self.shares.goes_first(id);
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
            if entry.state == State::Running {
                *(if borrows { &mut lent_cores } else { places }) -= 1;
                lent_cores += usize::from(entry.is_blocked() && !priority.is_lookup());
                free_trials -= usize::from(priority.is_on_trial);
            }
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
        queue.retain(|(_, id)| !self.tasks[id].has_ended() && !self.tasks[id].is_ordered_ahead());
        queue.sort();
        self.fill_turn(&queue);
        // A pass is a chain of short tasks on many workers, each of which would otherwise wait for a turn.
        let favours_short_tasks = now.0.is_multiple_of(SHORT_TASKS_FIRST_EVERY);
        queue.sort_by_key(|&(priority, id)| {
            let entry = &self.tasks[&id];
            let lets_burst_pass = priority.is_patient && entry.job.queue == Queue::Passes;
            if entry.is_yielding(now) || self.shares.goes_first(id) {
                (0, None)
            } else if priority.level == 0 {
                (1, None)
            } else if favours_short_tasks && entry.is_short() && !lets_burst_pass {
                (2, Some(priority.arrival))
            } else {
                (3, None)
            }
        });
        queue
    }

    /// Whether a new replay or read should leave room for those of another job. With half the memory a replay leaves
    /// several times as many summaries, so that is only for jobs that will take turns with each other.
    fn is_memory_contested(&self, own: Priority, queue: &[(Priority, TaskId)]) -> bool {
        let is_refusing = self.cores_refused() > 0;
        let overtakes = |one: Priority, other: Priority| {
            one.level < other.level
                && one.arrival > other.arrival
                && (is_refusing || !other.is_patient)
        };
        let is_rival = |&(other, id): &(Priority, TaskId)| {
            let footprint = self.tasks[&id].task.profile.footprint;
            (overtakes(own, other) || overtakes(other, own))
                && !other.is_lookup()
                && matches!(footprint, Footprint::Logging | Footprint::Large)
        };
        self.shares.is_contested(own.job()) || queue.iter().any(is_rival)
    }

    /// How many cores the session could have for its replays, and how many are spare for its other tasks.
    pub(super) fn cores_left_for(&self, session: &Session) -> [u32; 2] {
        let cold = session.jobs.values().filter(|job| job.standing.is_cold);
        let level = cold.clone().map(|job| job.standing.level).min().unwrap_or(u32::MAX);
        let waiting = cold.filter(|job| job.standing.uses_summaries);
        let first = waiting.map(|job| (job.standing.level, job.arrival)).min();
        let yields_to_replay = |other: Priority, id: TaskId| {
            first.is_some_and(|first| {
                let is_later = other.is_replay && (other.level, other.arrival) > first;
                other.is_far_below(first.0) || (is_later && !self.shares.protects(id))
            })
        };
        let is_spare =
            |other: Priority, _| other.is_far_below(level) && other.class > Class::Interactive;
        [self.cores_left(yields_to_replay), self.cores_left(is_spare)]
    }

    /// How many cores are wanted by no task, or only by those that `yield`.
    fn cores_left(&self, yields: impl Fn(Priority, TaskId) -> bool) -> u32 {
        let mut idle = self.limits.cores;
        for &(priority, id) in &self.queue {
            if yields(priority, id) || priority.is_lookup() {
                continue;
            }
            let entry = self.tasks.get(&id).filter(|entry| !entry.awaits_handover());
            match entry.map(|entry| &entry.state) {
                Some(State::Waiting) => return 0,
                Some(State::Running | State::Suspended) => idle = idle.saturating_sub(1),
                _ => {}
            }
        }
        idle
    }

    /// Whether the task has written more text than its client has been able to take, or waits for a handover.
    pub(super) fn is_held_back(&self, id: TaskId) -> bool {
        let files = self.tasks[&id].outputs.iter().rev().filter_map(|output| match output {
            Output::Text { blob, .. } => blob.stored(),
            _ => None,
        });
        let unread = files.take_while(|file| self.scratch.contains_key(&file.id));
        unread.map(|file| file.bytes).sum::<u64>() > self.limits.unread_text_bytes
            || self.tasks[&id].awaits_handover()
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
        // If the job's own short tasks have all the cores, it is better to wait for one of those than to kill a replay.
        // A pass needs little memory, so it waits for any short task of a job that is no larger.
        let is_pass = !priority.is_replay && !priority.is_lookup();
        let ends_soon = |&&(other, id): &&(Priority, TaskId)| {
            let entry = &self.tasks[&id];
            ((is_pass && other.level <= priority.level) || other.job() == priority.job())
                && entry.state == State::Running
                && entry.is_short()
        };
        let ending = Vec::from_iter(queue.iter().filter(ends_soon).map(|&(_, id)| id));
        if is_pass || ending.len() >= context.limits.cores as usize {
            leaving.extend(ending);
        }
        let (mut victims, mut chosen) = (self.victims_of((priority, own), queue), Vec::new());
        while !fits(&leaving) {
            let Some(victim) = victims.pop() else { return Memory::Lacking };
            leaving.push(victim.1);
            chosen.push(victim);
        }
        chosen.into_iter().for_each(|victim| self.preempt(victim, (priority, own), context));
        Memory::Coming
    }

    /// A replay first seals what it has, if that was done within its job's share. A lookup waits for that only if the job has lost work before.
    fn preempt(
        &mut self,
        (victim, id): (Priority, TaskId),
        (taker, takers_id): (Priority, TaskId),
        context: &mut Context,
    ) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        let is_worth_waiting =
            taker.level > 0 || self.shares.has_lost_work(victim.job(), context.now);
        let seals = entry.had_turn || (victim.has_large_share && is_worth_waiting);
        let cut = entry.worthwhile_cut().filter(|_| seals);
        if cut.is_some() {
            entry.yields_until.get_or_insert(context.now.after(YIELDING_LASTS_MAX));
        }
        let is_killed = !entry.is_yielding(context.now);
        if victim.arrival < taker.arrival || self.shares.goes_first(takers_id) {
            self.shares.note_preemption(victim.job(), is_killed, context.now);
        }
        if !is_killed {
            return cut.into_iter().for_each(|cut| self.stop_at(id, cut, context));
        }
        context.log(entry.job_id, Event::Preempted { task: id, memory_bytes: entry.memory_bytes });
        self.kill(id, context);
    }

    /// The tasks that must give their memory to this one, the first to go last.
    fn victims_of(
        &self,
        (priority, own): (Priority, TaskId),
        queue: &[(Priority, TaskId)],
    ) -> Vec<(Priority, TaskId)> {
        let has_turn = self.shares.goes_first(own);
        let is_victim = |&(other, id): &(Priority, TaskId)| {
            // An earlier job of about the same size keeps the tasks that cannot seal.
            let is_spared = other.arrival < priority.arrival
                && priority.level > 0
                && !(other.is_replay
                    || other.is_far_below(priority.level)
                    || self.is_held_back(id));
            match self.tasks[&id].state {
                State::Suspended if other.has_spent_trial => true,
                _ if id == own || priority.is_on_trial || self.shares.protects(id) => false,
                State::Running | State::Suspended if has_turn => true,
                _ if other <= priority || is_spared => false,
                State::Running => other.level > priority.level || other.is_queued_behind(priority),
                State::Suspended => true,
                _ => false,
            }
        };
        let mut victims = Vec::from_iter(queue.iter().copied().filter(is_victim));
        // Later jobs of the same level go first, or a queue of them would keep a larger one from ever
        // finishing a task.
        victims.sort_by_key(|&(other, id)| {
            (other.has_spent_trial, other.is_queued_behind(priority), other, id)
        });
        victims
    }

    fn give_memory(
        &mut self,
        (id, bytes): (TaskId, u64),
        priority: Priority,
        tasks_queued: usize,
        context: &mut Context,
    ) {
        let (entry, cores) = (&self.tasks[&id], context.limits.cores as usize);
        if entry.state != State::Waiting {
            return self.grow(id, (priority.class, bytes), context);
        }
        let is_serial = entry.task.profile.is_serial;
        let threads = if is_serial { cores } else { 1 + cores.saturating_sub(tasks_queued) };
        self.start(id, priority, (bytes, threads as u32), context);
    }

    fn grow(&mut self, id: TaskId, (class, bytes): (Class, u64), context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        self.pool.grow(id, (class, bytes), context);
        (entry.memory_bytes, entry.wanted_bytes) = (bytes, None);
        // If it is preempted, it starts again with as much.
        Arc::make_mut(&mut entry.task).memory_bytes_min = bytes;
        context.effects.push(Effect::Grow(id, bytes));
    }

    fn start(
        &mut self,
        id: TaskId,
        priority: Priority,
        (bytes, threads): (u64, u32),
        context: &mut Context,
    ) {
        let entry = self.tasks.get_mut(&id).expect("it is queued");
        let reservation = self.pool.reserve(id, entry, (priority.class, bytes), context);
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
            read_level: priority.read_level(),
        }));
    }
}
