//! What a job is sure of, however many better ones come: cores and memory together.
//!
//! Turns on a core are of no use to a task that is killed for its memory before it ends. So the jobs that
//! the order passes over take a *lease* on a part of the pool, one at a time. Nothing preempts the tasks of
//! the lease, and they go first for a part of the time. When another job is due, the lease takes no new task
//! and its replays seal what they have. So every lease leaves work that is kept.
//!
//! Some tasks can neither seal nor end soon. A lease that such a task drags out is revoked, and the job's next one may
//! last twice as long. So a task of any length ends at last, and an endless one leaves the others most of the time.
//!
//! Slow restores make leases long, and many jobs may wait for one. So once a job is *neglected*, it is next, and the leases
//! up to the end of its own have a larger part of the time.
//!
//! At the floor's pace a job may lose its work to failing machines as fast as it makes it. So the leases of a job that
//! is *set back*, having lost a good part of its workers and one of them lately, have that larger part too.
//!
//! A task that runs in the gaps between quick jobs, and is killed by each, is *harried*. It counts as passed over even while it runs.
//!
//! Only the first job of a class and level can have the lease. Those behind it wait for it to end, as it will.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Worker,
    dispatch::Priority,
    entry::{Entry, State},
};
use crate::{
    JobId, TaskId, UserId,
    peer::Context,
    tuning::{
        FIRST_OVERDUE_LIMIT, FLOOR_PART, LEASE_LASTS, LENT_AT_ONCE, LENT_AT_ONCE_LEVEL, LENT_PART,
        LEVEL_FACTOR, NEGLECTED_AFTER, OVERTAKEN_FLOOR_PART, OVERTAKING_REMEMBERED,
        REVOKED_PAUSE_FACTOR, STARVED_AFTER, floor_weight,
    },
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Floor {
    lease: Option<Lease>,
    /// The ticks of one core for which the lease's tasks may still go first.
    credit: f64,
    waits: BTreeMap<JobId, Wait>,
    /// A large lease holds up better jobs, so the next one waits for as long as the last one took.
    next_large_at: Tick,
    /// While some job is overtaken, the others' leases are hurried out of its way. They make up for that by waiting.
    next_ordinary_at: Tick,
}

#[derive(Debug)]
struct Lease {
    job: JobId,
    tasks: BTreeSet<TaskId>,
    began_at: Tick,
    ticks_run: u64,
    /// For how long some of its tasks have lacked memory.
    ticks_lacking: u64,
    /// It is for one task that needs more than the floor's part of the pool, and which always goes first.
    is_large: bool,
    /// Its job or one that waits for it has been neglected, so it has the larger part of the time.
    is_hurried: bool,
    /// For each task that others have waited for: since when, and for how many ticks of its running. A renewal keeps these.
    overdue: BTreeMap<TaskId, (Tick, u64)>,
}

/// How one job has fared here.
#[derive(Debug, Default)]
struct Wait {
    /// Grows while it is passed over. The greatest claim gets the next lease.
    claim: f64,
    /// For how long it has been passed over since its last lease. A short lease makes up for only a part.
    ticks: u64,
    /// For how long it has been passed over while others had the lease.
    ticks_without_lease: u64,
    /// Grows while it is passed over, and shrinks while it is not.
    debt: u64,
    /// The first later job that has overtaken it since it had no debt. That one may take all its cores.
    let_by: Option<JobId>,
    /// Another has done so too.
    is_overtaken: bool,
    /// The ticks of all cores that later queries have taken from it, beyond their part.
    lent: f64,
    /// How many of its leases have been revoked.
    revocations: u32,
    next_lease_at: Tick,
}

/// A job that is passed over, with the first of its tasks that does not run.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    priority: Priority,
    task: TaskId,
}

impl Floor {
    pub(super) fn protects(&self, task: TaskId) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.tasks.contains(&task))
    }

    pub(super) fn goes_first(&self, task: TaskId) -> bool {
        self.protects(task) && self.has_turn()
    }

    /// Whether later queries have lately taken cores from the job.
    pub(super) fn has_lent(&self, job: JobId) -> bool {
        self.waits.get(&job).is_some_and(|wait| wait.lent > 0.0)
    }

    /// Whether later queries have had more than their part of the time of a job of this level. A larger job lends more
    /// in advance, so an endless one keeps nobody out.
    pub(super) fn owes(&self, job: JobId, level: u32) -> bool {
        let advance = LENT_AT_ONCE
            * (LEVEL_FACTOR as f64).powf(level.saturating_sub(LENT_AT_ONCE_LEVEL).into());
        self.waits.get(&job).is_some_and(|wait| wait.lent > advance)
    }

    /// Whether some job is passed over, or has been so lately that it is likely to be again.
    pub(super) fn is_in_demand(&self) -> bool {
        self.lease.is_some() || self.waits.keys().any(|&job| self.has_lent(job))
    }

    /// Whether the lease's job has waited so long that it may take the memory of any task.
    pub(super) fn is_starved(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| {
            let waited = self.waits.get(&lease.job).map_or(0, |wait| wait.ticks);
            waited.max(lease.ticks_lacking) >= STARVED_AFTER
        })
    }

    fn has_turn(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.is_large || self.credit > 0.0)
    }

    fn end_lease(&mut self, now: Tick) {
        let lease = self.lease.take().expect("there is a lease");
        if lease.is_large {
            self.next_large_at = now.after(now.since(lease.began_at));
        }
        if let Some(wait) = self.waits.get_mut(&lease.job) {
            wait.ticks = wait
                .ticks
                .min(STARVED_AFTER)
                .saturating_sub(lease.ticks_run * STARVED_AFTER / LEASE_LASTS);
        }
    }

    /// Users have equal claims, however many jobs each has.
    fn add_claims(&mut self, candidates: &[Candidate]) {
        let mut jobs_of = BTreeMap::<UserId, f64>::new();
        candidates.iter().for_each(|one| *jobs_of.entry(one.priority.user).or_default() += 1.0);
        for Candidate { priority, .. } in candidates {
            let wait = self.waits.entry(priority.job()).or_default();
            wait.claim += floor_weight(priority.class, wait.is_overtaken) / jobs_of[&priority.user];
            wait.ticks += 1;
            let has_lease = self.lease.as_ref().is_some_and(|lease| lease.job == priority.job());
            wait.ticks_without_lease += u64::from(!has_lease);
            wait.debt = OVERTAKING_REMEMBERED.min(wait.debt + 1);
        }
        for (job, wait) in &mut self.waits {
            wait.lent = (wait.lent - LENT_PART).max(0.0);
            if candidates.iter().all(|one| one.priority.job() != *job) {
                wait.debt = wait.debt.saturating_sub(1);
            }
            if wait.debt == 0 {
                (wait.let_by, wait.is_overtaken) = (None, false);
            }
        }
    }

    fn is_neglected(&self, job: JobId) -> bool {
        self.waits.get(&job).is_some_and(|wait| wait.ticks_without_lease >= NEGLECTED_AFTER)
    }
}

impl Worker {
    /// Accounts for the tick that has passed, and decides who has the lease in the next.
    pub(super) fn tick_floor(&mut self, context: &mut Context) {
        let sessions = &self.sessions;
        self.floor.waits.retain(|job, _| sessions.values().any(|one| one.jobs.contains_key(job)));
        for id in Vec::from_iter(self.tasks.keys().copied()) {
            let ticks = if self.is_held_back(id) { self.tasks[&id].ticks_held_back + 1 } else { 0 };
            self.tasks.get_mut(&id).expect("it is listed").ticks_held_back = ticks;
        }
        let candidates = self.passed_over(context.now);
        candidates.iter().for_each(|one| self.note_overtaking(*one, context.now));
        self.floor.add_claims(&candidates);
        self.shrink_overtaken_replays(context);
        let is_overtaken = |one: &Candidate| self.floor.waits[&one.priority.job()].is_overtaken;
        let is_any_overtaken = candidates.iter().any(is_overtaken);
        self.charge_lease(is_any_overtaken, context.now);
        let is_reserved = is_any_overtaken && context.now < self.floor.next_ordinary_at;
        let next = self.next_for_lease(&candidates, is_reserved, context.now);
        if next.is_some_and(|next| self.floor.is_neglected(next.priority.job())) {
            self.floor.lease.iter_mut().for_each(|lease| lease.is_hurried = true);
        }
        match &self.floor.lease {
            None => next.into_iter().for_each(|next| self.grant_lease(next, context.now)),
            Some(lease) => {
                let has_lasted = lease.ticks_run >= LEASE_LASTS;
                // The best job is passed over only if it lacks memory, and then the lease may be in its way.
                let is_in_the_way = candidates.iter().any(|one| {
                    one.priority.job() != lease.job && self.tasks[&one.task].lacks_memory
                });
                let is_due = next.map(|next| next.priority.job() == lease.job);
                if lease.is_large || is_in_the_way || is_due == Some(false) {
                    if has_lasted {
                        self.seal_leased_replays(context);
                    }
                    self.revoke_if_overdue(context.now);
                } else if has_lasted && is_due == Some(true) {
                    self.renew_lease();
                }
            }
        }
    }

    /// A neglected job goes first. If the floor `is_reserved`, the only others that count are those that are overtaken.
    fn next_for_lease(
        &self,
        candidates: &[Candidate],
        is_reserved: bool,
        now: Tick,
    ) -> Option<Candidate> {
        let claim = |one: &&Candidate| {
            let job = one.priority.job();
            (self.floor.is_neglected(job), self.floor.waits[&job].claim)
        };
        let is_due = |one: &&Candidate| {
            !is_reserved || claim(one).0 || self.floor.waits[&one.priority.job()].is_overtaken
        };
        let eligible = candidates.iter().filter(is_due).filter(|one| self.is_eligible(one, now));
        let order = |one: &&Candidate, other: &&Candidate| claim(one).partial_cmp(&claim(other));
        eligible.max_by(|one, other| order(one, other).expect("claims are finite")).copied()
    }

    /// Brings the lease's tasks up to date with the queue, which is in the plain order.
    pub(super) fn fill_lease(&mut self, queue: &[(Priority, TaskId)], now: Tick) {
        let Some(lease) = &self.floor.lease else { return };
        let is_open = lease.ticks_run < LEASE_LASTS;
        let is_member = |&(priority, id): &(Priority, TaskId)| {
            let entry = &self.tasks[&id];
            match (lease.tasks.contains(&id), &entry.state) {
                (_, State::Dying) => false,
                (true, State::Waiting) => is_open,
                // One that waits for its reader stays for as long as that reads.
                (true, _) => entry.ticks_held_back < LEASE_LASTS,
                (false, _) => {
                    is_open && !lease.is_large && priority.job() == lease.job && self.wants_core(id)
                }
            }
        };
        let mut members = Vec::from_iter(queue.iter().copied().filter(is_member));
        members.sort_by_key(|(_, id)| (!lease.tasks.contains(id), !self.tasks[id].has_memory()));
        let (mut tasks, mut room) = (BTreeSet::new(), self.pool.floor_bytes());
        for (priority, id) in members {
            let bytes = if lease.is_large { 0 } else { self.bytes_on_floor(priority, id) };
            if bytes <= room && tasks.len() < self.limits.cores as usize {
                room -= bytes;
                tasks.insert(id);
            }
        }
        match self.floor.lease.as_mut().filter(|_| !tasks.is_empty()) {
            Some(lease) => lease.tasks = tasks,
            None => self.floor.end_lease(now),
        }
    }

    pub(super) fn wants_core(&self, id: TaskId) -> bool {
        let is_live = |entry: &Entry| !entry.has_ended() && entry.state != State::Dying;
        self.tasks.get(&id).is_some_and(is_live) && !self.is_held_back(id)
    }

    fn passed_over(&self, now: Tick) -> Vec<Candidate> {
        let competes = |&(priority, id): &(Priority, TaskId)| {
            self.wants_core(id) && (!priority.is_lookup() || self.tasks[&id].lacks_memory)
        };
        let mut queue = Vec::from_iter(self.queue.iter().copied().filter(competes));
        queue.sort_by_key(|&(priority, id)| (priority.tier(), priority.place(), priority, id));
        let mut candidates = Vec::new();
        for (index, tier) in queue.chunk_by(|one, next| one.0.tier() == next.0.tier()).enumerate() {
            let job = tier[0].0.job();
            let is_others = |(priority, id): &(Priority, TaskId)| {
                priority.job() != job && self.tasks.get(id).is_some_and(Entry::has_memory)
            };
            let is_passed_over = |(_, id): &&(Priority, TaskId)| match index {
                _ if self.tasks[id].is_harried(now) => true,
                0 => self.tasks[id].lacks_memory && self.queue.iter().any(is_others),
                _ => self.tasks[id].state != State::Running || self.floor.goes_first(*id),
            };
            let mut own = tier.iter().take_while(|(priority, _)| priority.job() == job);
            candidates.extend(
                own.find(is_passed_over).map(|&(priority, task)| Candidate { priority, task }),
            );
        }
        candidates
    }

    /// A query gives way to one later query, but does not lose its share to a stream of them.
    fn note_overtaking(&mut self, Candidate { priority: own, task }: Candidate, now: Tick) {
        if own.keeps_share && self.tasks[&task].is_harried(now) {
            self.floor.waits.entry(own.job()).or_default().is_overtaken = true;
        }
        let overtakes = |(other, id): &&(Priority, TaskId)| {
            let is_running = self.tasks.get(id).is_some_and(|entry| entry.state == State::Running);
            is_running
                && !other.is_lookup()
                && other.tier() < own.tier()
                && other.arrival > own.arrival
        };
        let mut overtakers = self.queue.iter().filter(overtakes);
        let Some((other, _)) = overtakers.next() else { return };
        let wait = self.floor.waits.entry(own.job()).or_default();
        let is_another = *wait.let_by.get_or_insert(other.job()) != other.job();
        if own.keeps_share {
            wait.is_overtaken |= is_another;
            wait.lent += (1 + overtakers.count()) as f64 / f64::from(self.limits.cores);
        }
    }

    fn charge_lease(&mut self, is_overtaken: bool, now: Tick) {
        let has_turn = self.floor.has_turn();
        let is_set_back =
            self.floor.lease.as_ref().is_some_and(|lease| self.is_set_back(lease.job));
        let Floor { lease: Some(lease), credit, waits, next_ordinary_at, .. } = &mut self.floor
        else {
            return;
        };
        let is_running =
            |id: &&TaskId| self.tasks.get(id).is_some_and(|one| one.state == State::Running);
        let running = lease.tasks.iter().filter(is_running).count();
        let is_held_back = |id| self.tasks.get(id).is_some_and(|entry| entry.ticks_held_back > 0);
        lease.ticks_run += u64::from(running > 0 || lease.tasks.iter().any(is_held_back));
        let is_lacking = |id| self.tasks.get(id).is_some_and(|entry| entry.lacks_memory);
        lease.ticks_lacking += u64::from(lease.tasks.iter().any(is_lacking));
        let cores = f64::from(self.limits.cores);
        // A job ends with its last task, so a turn on any core may delay it as much as a turn on all.
        let (part, turn) = if is_overtaken || lease.is_hurried || is_set_back {
            (OVERTAKEN_FLOOR_PART, running as f64)
        } else {
            (FLOOR_PART, cores)
        };
        let spent = if has_turn && running > 0 && !lease.is_large { turn } else { 0.0 };
        if is_overtaken
            && spent > 0.0
            && !waits.get(&lease.job).is_some_and(|wait| wait.is_overtaken)
        {
            *next_ordinary_at =
                now.max(*next_ordinary_at).after((spent / cores / FLOOR_PART) as u64 + 1);
        }
        *credit = cores.min(*credit + part * cores - spent);
    }

    fn is_set_back(&self, job: JobId) -> bool {
        self.sessions.values().any(|one| one.jobs.get(&job).is_some_and(|claim| claim.is_set_back))
    }

    fn is_eligible(&self, candidate: &Candidate, now: Tick) -> bool {
        let wait = &self.floor.waits[&candidate.priority.job()];
        let may_be_large = wait.ticks >= STARVED_AFTER && now >= self.floor.next_large_at;
        now >= wait.next_lease_at && (may_be_large || !self.is_large(candidate))
    }

    fn is_large(&self, candidate: &Candidate) -> bool {
        self.bytes_on_floor(candidate.priority, candidate.task) > self.pool.floor_bytes()
    }

    fn bytes_on_floor(&self, priority: Priority, id: TaskId) -> u64 {
        let entry = &self.tasks[&id];
        match entry.has_memory() {
            true => entry.wanted_bytes.unwrap_or(entry.memory_bytes),
            false => self.pool.size_for(&entry.task, priority.class, true),
        }
    }

    fn grant_lease(&mut self, candidate: Candidate, began_at: Tick) {
        let (job, is_large) = (candidate.priority.job(), self.is_large(&candidate));
        let tasks = BTreeSet::from_iter(is_large.then_some(candidate.task));
        let (ticks_run, ticks_lacking, overdue) = Default::default();
        let is_hurried = self.floor.is_neglected(job);
        let wait = self.floor.waits.entry(job).or_default();
        (wait.claim, wait.ticks_without_lease) = (0.0, 0);
        self.floor.lease = Some(Lease {
            job,
            tasks,
            began_at,
            ticks_run,
            ticks_lacking,
            is_large,
            is_hurried,
            overdue,
        });
    }

    fn renew_lease(&mut self) {
        let lease = self.floor.lease.as_mut().expect("there is a lease");
        (lease.ticks_run, lease.is_hurried) = (0, false);
        self.floor.waits.entry(lease.job).or_default().claim = 0.0;
    }

    /// For a tick in which others wait for the lease to end.
    fn revoke_if_overdue(&mut self, now: Tick) {
        let Lease { job, tasks, overdue, .. } =
            self.floor.lease.as_mut().expect("there is a lease");
        overdue.retain(|id, _| tasks.contains(id));
        for (id, entry) in tasks.iter().filter_map(|id| self.tasks.get_key_value(id)) {
            let is_served = entry.state == State::Running || entry.ticks_held_back > 0;
            overdue.entry(*id).or_insert((now, 0)).1 += u64::from(is_served);
        }
        let wait = self.floor.waits.entry(*job).or_default();
        let limit = FIRST_OVERDUE_LIMIT << wait.revocations;
        if let Some(&(since, _)) = overdue.values().find(|(_, ticks)| *ticks >= limit) {
            wait.revocations += 1;
            wait.next_lease_at = now.after(REVOKED_PAUSE_FACTOR * now.since(since));
            self.floor.end_lease(now);
        }
    }

    /// A replay that began alone has too much memory to leave later queries theirs, and each of those would
    /// kill it or a fellow. So it seals, and its tail starts with less.
    fn shrink_overtaken_replays(&mut self, context: &mut Context) {
        let cut_of = |&(priority, id): &(Priority, TaskId)| {
            let entry = self.tasks.get(&id).filter(|_| self.floor.owes(priority.job(), 0))?;
            let is_large =
                entry.memory_bytes > self.pool.size_for(&entry.task, priority.class, true);
            Some((id, entry.worthwhile_cut().filter(|_| is_large)?))
        };
        for (id, cut) in Vec::from_iter(self.queue.iter().filter_map(cut_of)) {
            self.stop_at(id, cut, context);
        }
    }

    fn seal_leased_replays(&mut self, context: &mut Context) {
        let tasks = self.floor.lease.iter().flat_map(|lease| &lease.tasks);
        let cuts = tasks.filter_map(|id| Some((*id, self.tasks.get(id)?.worthwhile_cut()?)));
        for (id, cut) in Vec::from_iter(cuts) {
            self.stop_at(id, cut, context);
        }
    }
}
