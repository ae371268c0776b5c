//! What a job keeps when later, smaller ones overtake it: cores and memory together.
//!
//! Overtaking spends a *credit*, which grows back at a constant rate. A job that finds the credit full may borrow every
//! core until it ends. Once the credit is spent, the overtaken jobs take *turns*, one at a time. The tasks of a turn go
//! first whenever there is no credit, and nothing takes their memory until they have ended or could seal. So every turn
//! leaves work that is kept.
//!
//! A narrow query is due a turn at once, and a wide one once a burst would be over. Those with the small share must
//! together wait many times as long as they run. Nobody is due one for the cores that earlier jobs have.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Worker, dispatch::Priority, entry::State};
use crate::{
    JobId, TICK, TaskId,
    policy::{
        LATE_FROM, LOOKUP_COST_MAX, OVERTAKING_CREDIT, OVERTAKING_SHARE, PREEMPTIONS_PER_TURN,
        SHARE_BESIDE_SMALL_TURN, SMALL_SHARE_DIVISOR, TURN_LASTS, TURN_LASTS_MAX,
    },
    units::Tick,
};

#[derive(Debug, Default)]
pub(super) struct Shares {
    /// How much of the credit is spent.
    spent: f64,
    /// The job that began to spend it.
    borrower: Option<JobId>,
    /// The credit is spent, and not only by the borrower.
    is_overdrawn: bool,
    /// For how much longer all jobs with the small share must wait, for the turns that they have had.
    small_share_debt: i64,
    turn: Option<Turn>,
    accounts: BTreeMap<JobId, Account>,
}

#[derive(Debug)]
struct Turn {
    job: JobId,
    tasks: BTreeSet<TaskId>,
    /// For how long it has run while it was due to end.
    ticks_run: u64,
    /// It goes on for as long as its job is overtaken and no other is due.
    is_lasting: bool,
    /// Its one task needs more than a turn's memory.
    is_oversize: bool,
}

/// How one job has fared here.
#[derive(Debug, Default)]
struct Account {
    /// For how long it has waited for a turn, less what its turns have made up for.
    ticks_overtaken: i64,
    /// The ticks of its cores that later jobs have taken, beyond [`LATE_FROM`] of its time.
    delay: f64,
    /// In how many ticks since its last turn its tasks were killed for their memory, and the last of those.
    kills: (u32, Tick),
    was_preempted: bool,
    /// Its last turn was too short for some task.
    has_unfinished_turn: bool,
    /// How often its longest turn has been doubled.
    doublings: u32,
}

/// What one job wants and has of the cores.
#[derive(Clone, Copy, Debug)]
struct Demand {
    first_task: (Priority, TaskId),
    wanted: usize,
    running: usize,
    /// A task of it waits, and one of a later job is ahead of that.
    is_overtaken: bool,
}

impl Shares {
    pub(super) fn protects(&self, task: TaskId) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.tasks.contains(&task))
    }

    pub(super) fn goes_first(&self, task: TaskId) -> bool {
        self.is_overdrawn && self.protects(task)
    }

    /// Whether the job must share with a turn, or has had to make way and so is likely to again.
    pub(super) fn is_contested(&self, job: JobId) -> bool {
        self.turn.is_some() || self.accounts.get(&job).is_some_and(|account| account.was_preempted)
    }

    /// Whether later jobs have delayed the job by more than they should, with the delay that is `coming`. It lends a second in advance, or a quarter
    /// of all that it may lend if that is more, so an endless job is never late.
    pub(super) fn is_late(&self, job: JobId, size: Duration, coming: Duration) -> bool {
        let advance = size.mul_f64(LATE_FROM / 4.0).max(LOOKUP_COST_MAX).div_duration_f64(TICK);
        let delay = self.accounts.get(&job).map_or(0.0, |account| account.delay);
        delay + coming.div_duration_f64(TICK) > advance
    }

    pub(super) fn has_lost_work(&self, job: JobId, now: Tick) -> bool {
        self.accounts
            .get(&job)
            .is_some_and(|Account { kills, .. }| kills.0 > u32::from(kills.1 == now))
    }

    pub(super) fn note_preemption(&mut self, job: JobId, is_killed: bool, now: Tick) {
        let account = self.accounts.entry(job).or_default();
        account.was_preempted = true;
        if is_killed && account.kills.1 < now {
            account.kills = (account.kills.0 + 1, now);
            account.doublings += u32::from(std::mem::take(&mut account.has_unfinished_turn));
        }
    }
}

impl Account {
    /// Its tasks may well run, but are killed before they have done anything that is kept.
    fn keeps_losing_work(&self) -> bool {
        self.kills.0 >= PREEMPTIONS_PER_TURN
    }

    fn longest_turn(&self) -> u64 {
        TURN_LASTS << self.doublings
    }
}

impl Demand {
    /// Whether it goes first both by size and by arrival, and so overtakes nothing.
    fn is_elder_of(&self, other: &Demand) -> bool {
        let (own, other) = (self.first_task.0, other.first_task.0);
        own.has_large_share && own.level < other.level && own.arrival < other.arrival
    }

    /// The part of the cores that it wants and that later jobs keep from it.
    fn part_lost(&self, cores: usize) -> f64 {
        let part_served = self.running as f64 / self.wanted.min(cores) as f64;
        if self.is_overtaken { (1.0 - part_served).max(0.0) } else { 0.0 }
    }
}

impl Worker {
    /// Accounts for the tick that has passed, and decides whose turn the next is.
    pub(super) fn tick_shares(&mut self) {
        let jobs = BTreeSet::from_iter(self.jobs().map(|(&id, _)| id));
        self.shares.accounts.retain(|job, _| jobs.contains(job));
        self.shares.turn.take_if(|turn| !jobs.contains(&turn.job));
        let demands = self.demands();
        self.spend_credit(&demands);
        let mut waiting = self.note_waiting(&demands);
        // Of jobs alike, the others wait for the first to end. Otherwise all would end last.
        let kind = |Demand { first_task: (it, _), .. }: &Demand| (it.level, it.has_large_share);
        waiting.sort_by_key(|demand| (kind(demand), demand.first_task.0.arrival));
        waiting.dedup_by_key(|demand| kind(demand));
        let is_behind_elders = |own: &Demand| {
            let elders = demands.values().filter(|other| other.is_elder_of(own));
            2 * elders.map(|elder| elder.wanted).sum::<usize>() > self.cores()
        };
        let holder = self.shares.turn.as_ref().and_then(|turn| demands.get(&turn.job));
        let must_end = holder.is_some_and(is_behind_elders);
        let is_refusing = self.cores_refused() > 0;
        let due = waiting.into_iter().filter(|demand| {
            self.is_due(demand)
                && (is_refusing || !demand.first_task.0.is_patient)
                && !is_behind_elders(demand)
        });
        let next = due.max_by_key(|demand| {
            let (priority, _) = demand.first_task;
            (self.shares.accounts[&priority.job()].ticks_overtaken, std::cmp::Reverse(priority))
        });
        match (&self.shares.turn, next) {
            (Some(_), _) => self.run_turn(must_end || next.is_some()),
            (None, Some(next)) => self.begin_turn(next),
            (None, None) => {}
        }
    }

    /// Brings the turn's tasks up to date with the queue, which is in the plain order.
    pub(super) fn fill_turn(&mut self, queue: &[(Priority, TaskId)]) {
        let Some(mut turn) = self.shares.turn.take() else { return };
        let is_open = turn.ticks_run < TURN_LASTS;
        let is_member = |&(priority, id): &(Priority, TaskId)| {
            let entry = &self.tasks[&id];
            let is_unfinished =
                turn.tasks.contains(&id) && entry.has_memory() && entry.worthwhile_cut().is_none();
            entry.state != State::Dying
                && !entry.awaits_handover()
                && (is_unfinished || (is_open && priority.job() == turn.job && self.wants_core(id)))
        };
        let mut members = Vec::from_iter(queue.iter().copied().filter(is_member));
        members.sort_by_key(|(_, id)| (!turn.tasks.contains(id), !self.tasks[id].has_memory()));
        let mut room = self.pool.turn_bytes();
        turn.tasks.clear();
        for task @ (_, id) in members {
            let bytes = self.bytes_in_turn(task);
            if turn.tasks.is_empty() || (bytes <= room && turn.tasks.len() < self.cores()) {
                turn.is_oversize |= bytes > room;
                room = room.saturating_sub(bytes);
                turn.tasks.insert(id);
                self.tasks.get_mut(&id).expect("it is queued").had_turn = true;
            }
        }
        self.shares.turn = Some(turn).filter(|turn| is_open || !turn.tasks.is_empty());
    }

    fn wants_core(&self, id: TaskId) -> bool {
        self.tasks.get(&id).is_some_and(|entry| !entry.has_ended() && entry.state != State::Dying)
            && !self.is_held_back(id)
    }

    fn cores(&self) -> usize {
        self.limits.cores as usize
    }

    /// A lookup has no need of the cores, so it overtakes, and is overtaken, only for memory.
    fn demands(&self) -> BTreeMap<JobId, Demand> {
        let mut queue = self.queue.clone();
        queue.retain(|&(priority, id)| !priority.is_on_trial && self.wants_core(id));
        queue.sort();
        let (mut demands, mut latest, mut latest_on_cores) = (BTreeMap::new(), None, None);
        for first_task @ (priority, id) in queue {
            let (entry, arrival) = (&self.tasks[&id], Some(priority.arrival));
            latest = latest.max(arrival);
            if priority.is_lookup() && !entry.lacks_memory {
                continue;
            }
            latest_on_cores = latest_on_cores.max(arrival);
            let new = Demand { first_task, wanted: 0, running: 0, is_overtaken: false };
            let demand = demands.entry(priority.job()).or_insert(new);
            demand.wanted += 1;
            match entry.state {
                State::Running => demand.running += 1,
                _ if entry.lacks_memory => demand.is_overtaken |= latest > arrival,
                _ => demand.is_overtaken |= latest_on_cores > arrival,
            }
        }
        demands
    }

    fn spend_credit(&mut self, demands: &BTreeMap<JobId, Demand>) {
        let (cores, shares) = (self.cores(), &mut self.shares);
        if shares.spent == 0.0 {
            let leaders = demands.iter().filter(|(_, demand)| !demand.is_overtaken);
            shares.borrower = leaders.max_by_key(|(_, demand)| demand.running).map(|(&job, _)| job);
        }
        let holder = shares.turn.as_ref().map(|turn| turn.job);
        let lenders = demands.iter().filter(|(job, _)| holder.is_none_or(|holder| holder == **job));
        let lost = lenders.map(|(_, demand)| demand.part_lost(cores)).fold(0.0, f64::max);
        let share = match holder.and_then(|job| demands.get(&job)) {
            Some(demand) if !demand.first_task.0.has_large_share => SHARE_BESIDE_SMALL_TURN,
            _ => OVERTAKING_SHARE,
        };
        shares.spent = (shares.spent + lost - share).clamp(0.0, OVERTAKING_CREDIT + 1.0);
        let running: usize = demands.values().map(|demand| demand.running).sum();
        let borrower = shares.borrower.and_then(|job| demands.get(&job));
        let is_borrowed = borrower.is_some_and(|demand| 2 * demand.running > running);
        shares.is_overdrawn = shares.spent > OVERTAKING_CREDIT && !is_borrowed;
    }

    /// Returns the jobs that wait for a turn.
    fn note_waiting(&mut self, demands: &BTreeMap<JobId, Demand>) -> Vec<Demand> {
        let (cores, shares) = (self.cores(), &mut self.shares);
        let (holder, mut waiting) = (shares.turn.as_ref().map(|turn| turn.job), Vec::new());
        let is_oversize = shares.turn.as_ref().is_some_and(|turn| turn.is_oversize);
        for (&job, demand) in demands {
            let (account, lost) =
                (shares.accounts.entry(job).or_default(), demand.part_lost(cores));
            account.delay += lost;
            if (lost > OVERTAKING_SHARE || account.keeps_losing_work()) && holder != Some(job) {
                account.ticks_overtaken += 1;
                waiting.push(*demand);
            } else if holder == Some(job) && (demand.first_task.0.has_large_share || is_oversize) {
                account.ticks_overtaken = 0;
            } else if holder == Some(job) && demand.running > 0 {
                account.ticks_overtaken -= SMALL_SHARE_DIVISOR;
                shares.small_share_debt += SMALL_SHARE_DIVISOR * i64::from(shares.is_overdrawn);
            }
        }
        shares.small_share_debt = (shares.small_share_debt - 1).max(0);
        for account in shares.accounts.values_mut() {
            account.delay = (account.delay - LATE_FROM).max(0.0);
        }
        waiting
    }

    /// A task that needs more than a turn's memory stops all others, so it first waits for as long as it may then run.
    fn is_due(&self, &Demand { first_task: task @ (priority, _), .. }: &Demand) -> bool {
        let account = &self.shares.accounts[&priority.job()];
        let has_waited = self.shares.small_share_debt == 0
            && account.ticks_overtaken >= SMALL_SHARE_DIVISOR * TURN_LASTS as i64;
        (priority.has_large_share || has_waited)
            && (self.bytes_in_turn(task) <= self.pool.turn_bytes()
                || account.ticks_overtaken >= account.longest_turn().max(TURN_LASTS_MAX) as i64)
    }

    fn begin_turn(&mut self, Demand { first_task: (priority, _), .. }: Demand) {
        let (job, shares) = (priority.job(), &mut self.shares);
        let account = shares.accounts.entry(job).or_default();
        if shares.is_overdrawn || account.keeps_losing_work() {
            account.kills.0 = 0;
            let is_lasting = priority.has_large_share;
            shares.turn = Some(Turn {
                job,
                tasks: BTreeSet::new(),
                ticks_run: 0,
                is_oversize: false,
                is_lasting,
            });
        }
    }

    fn run_turn(&mut self, is_another_due: bool) {
        let Shares { turn: Some(turn), accounts, spent, .. } = &mut self.shares else { return };
        let is_in_the_way = self.queue.iter().any(|(priority, id)| {
            priority.job() != turn.job && self.tasks.get(id).is_some_and(|it| it.lacks_memory)
        });
        turn.is_lasting &= !is_another_due && !turn.is_oversize && !is_in_the_way && *spent > 0.0;
        let entries = turn.tasks.iter().filter_map(|id| self.tasks.get(id));
        let is_running = entries.clone().any(|entry| entry.state == State::Running);
        // While there is credit to spare, the turn is not waiting for cores.
        let is_served = is_running || *spent < OVERTAKING_CREDIT - 1.0;
        turn.ticks_run += u64::from(is_served && !turn.is_lasting);
        let account = accounts.entry(turn.job).or_default();
        let is_restoring = entries.clone().any(|entry| entry.task.logs_in_bulk());
        let longest =
            if is_restoring { TURN_LASTS_MAX << account.doublings } else { account.longest_turn() };
        if turn.ticks_run >= longest || (turn.tasks.is_empty() && is_another_due) {
            (account.has_unfinished_turn, self.shares.turn) = (!turn.tasks.is_empty(), None);
        }
    }

    fn bytes_in_turn(&self, (priority, id): (Priority, TaskId)) -> u64 {
        let entry = &self.tasks[&id];
        match entry.has_memory() {
            true => entry.wanted_bytes.unwrap_or(entry.memory_bytes),
            false => self.pool.size_for(&entry.task, priority.class, true),
        }
    }
}
