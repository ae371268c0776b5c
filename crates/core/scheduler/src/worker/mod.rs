//! Runs what planners order, and tells them how it goes.

mod admission;

mod dispatch;
mod entry;

mod handovers;
mod health;
mod pool;
mod room;
mod savepoints;
mod shares;
mod summaries;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use contrail_machine::InstructionCount;

use self::{
    admission::{Queue, QueueId, Vote},
    dispatch::{Arrival, Priority},
    entry::{Entry, State},
    handovers::Handovers,
    health::Health,
    pool::Pool,
    savepoints::Savepoints,
    shares::Shares,
    summaries::Summaries,
};
use crate::{
    Admission, BlobId, Effect, Failure, JobId, JobSpec, Limits, NodeId, Output, Position, Reads,
    ReplayOrder, Series, StoreAccess, TaskError, TaskId, TaskSpec,
    context::Context,
    message::{
        Body, Capacity, Casualty, JobOrder, MessageBudget, Orders, Report, Room, Scope, Standing,
        TaskOrder,
    },
    tuning::{LOOKUPS_PER_CORE, ORPHAN_LASTS},
    units::Tick,
};

#[derive(Debug)]
pub(crate) struct Worker {
    pub(crate) limits: Limits,
    pub(crate) store: StoreAccess,
    pub(crate) health: Health,
    pub(crate) summaries: Summaries,
    sessions: BTreeMap<SessionId, Session>,
    /// The sequence number and the time of each recent close, which earlier orders must not undo.
    closed: BTreeMap<SessionId, (u64, Tick)>,
    last_ticket: u64,
    tasks: BTreeMap<TaskId, Entry>,
    /// The unfinished tasks, as last dispatched.
    queue: Vec<(Priority, TaskId)>,
    /// The files that tasks have made for their jobs, with their sizes.
    scratch: BTreeMap<BlobId, (Owner, u64)>,
    handovers: Handovers,
    savepoints: Savepoints,
    pool: Pool,
    shares: Shares,
    admission_queues: BTreeMap<QueueId, Queue>,
    has_changed: bool,
}

/// What a node is doing and holding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub jobs: usize,
    pub tasks_running: usize,
    pub tasks_waiting: usize,
    pub replays: usize,
    pub reserved_bytes: u64,
    pub summaries: usize,
    pub summary_bytes: u64,
    pub scratch_bytes: u64,
}

type SessionId = (NodeId, Scope);
/// Only the planner that ordered a job's file knows of it. Its successor makes another.
type Owner = (NodeId, JobId);

/// The standing orders of one planner.
#[derive(Debug, Default)]
struct Session {
    heard_at: Tick,
    last_orders: u64,
    jobs: BTreeMap<JobId, OrderedJob>,
    tasks: BTreeMap<TaskId, TaskOrder>,
    /// Other planners' replays that have stood in for one that it ordered.
    offered: BTreeSet<TaskId>,
    inventory_seen: u64,
    /// See [`Orders::coming_bytes`].
    coming_bytes: Option<u64>,
    casualties: Vec<Casualty>,
    /// The summaries that it has given up. Another planner of the series may still need them.
    evicted: BTreeSet<BlobId>,
    must_report: bool,
}

/// A job, as one session has ordered it.
#[derive(Debug)]
struct OrderedJob {
    job: Arc<JobSpec>,
    standing: Standing,
    /// By its first planner's ticket, so a query keeps its place when that or its coordinator is lost.
    arrival: Arrival,
    came_at: Tick,
    /// Its planner has had no report that lists it.
    is_new: bool,
    queue: QueueId,
    vote: Vote,
}

impl Worker {
    pub(crate) fn new(limits: Limits) -> Worker {
        Worker {
            limits,
            store: StoreAccess::Prompt,
            health: Health::default(),
            summaries: Summaries::new(),
            sessions: BTreeMap::new(),
            closed: BTreeMap::new(),
            last_ticket: 0,
            tasks: BTreeMap::new(),
            queue: Vec::new(),
            scratch: BTreeMap::new(),
            handovers: Handovers::default(),
            savepoints: Savepoints::default(),
            pool: Pool::new(limits),
            shares: Shares::default(),
            admission_queues: BTreeMap::new(),
            has_changed: false,
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        context.note_access(context.id, self.store);
        self.sessions.retain(|_, session| now.since(session.heard_at) < ORPHAN_LASTS);
        self.closed.retain(|_, (_, at)| now.since(*at) < ORPHAN_LASTS);
        for entry in self.tasks.values_mut().filter(|entry| entry.has_memory()) {
            let [_, before, last] = entry.blocked_at_ticks;
            entry.blocked_at_ticks = [before, last, entry.reads.blocked];
            if let Some(meter) = &mut entry.replay {
                meter.tick(entry.state == State::Running, entry.cpu);
            }
        }
        self.handovers.tick(now);
        self.savepoints.tick(now);
        self.health.tick(context);
        self.tick_shares();
        self.tick_admission(now);
        self.pool.retire_unused(context);
        self.has_changed = true;
    }

    pub(crate) fn receive(
        &mut self,
        from: NodeId,
        sequence: u64,
        orders: Orders,
        context: &mut Context,
    ) {
        let id = (from, orders.scope);
        if self.closed.get(&id).is_some_and(|&(closed, _)| sequence < closed) {
            return;
        }
        let session = self.sessions.entry(id).or_default();
        if sequence <= session.last_orders {
            return;
        }
        (session.heard_at, session.last_orders) = (context.now, sequence);
        (session.inventory_seen, session.must_report) = (orders.inventory_seen, true);
        (session.coming_bytes, session.casualties) = (orders.coming_bytes, orders.casualties);
        let is_over =
            |id: &JobId, _: &mut OrderedJob| orders.jobs.iter().all(|order| order.id != *id);
        for (_, ended) in Vec::from_iter(session.jobs.extract_if(.., is_over)) {
            self.note_end(&ended, context);
        }
        for order in orders.jobs {
            self.take_job(id, order, context);
        }
        for blob in orders.deletions {
            if self.scratch.remove(&blob).is_some() {
                context.effects.push(Effect::Delete(blob));
            } else {
                self.session(id).evicted.insert(blob);
            }
        }
        if let Some(tasks) = orders.tasks {
            self.session(id).tasks.clear();
            tasks.into_iter().for_each(|order| self.take_task(id, order, context));
        }
        self.has_changed = true;
    }

    pub(crate) fn close(&mut self, from: NodeId, sequence: u64, scope: Scope, context: &Context) {
        let closed = self.closed.entry((from, scope)).or_default();
        *closed = (sequence.max(closed.0), context.now);
        if self.sessions.get(&(from, scope)).is_some_and(|session| session.last_orders < sequence) {
            let session = self.sessions.remove(&(from, scope)).expect("it is there");
            session.jobs.values().for_each(|ended| self.note_end(ended, context));
            self.has_changed = true;
        }
    }

    pub(crate) fn task_emitted(&mut self, id: TaskId, output: Output, context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("only a running task emits");
        assert!(entry.has_memory(), "only a running task emits");
        let (owner, series) = ((id.planner, entry.job_id), entry.job.series);
        if let (Output::Summary(span, file), Some(meter)) = (&output, &mut entry.replay) {
            meter.has_missed_cut |= matches!(&entry.task.replay, Some(ReplayOrder { cuts, .. })
                if cuts.iter().any(|&cut| span.start < cut && cut < span.end));
            if !meter.has_missed_cut {
                meter.report.unsealed_from = span.end;
            }
            self.summaries.insert(series, *span, *file, context);
            if meter.report.position.at >= meter.report.position.end {
                // The task is about to end. Summaries that are reported together can share tasks.
                return;
            }
        } else {
            self.scratch.extend(output.stored().map(|file| (file.id, (owner, file.bytes))));
            let is_text = matches!(output, Output::Text { .. });
            entry.outputs.push(output);
            entry.hand_over(id, context);
            if !is_text && !entry.task.profile.starts_early {
                // The planner has no use for it until the task has ended.
                return;
            }
        }
        self.report_task(id);
    }

    pub(crate) fn task_advanced(&mut self, id: TaskId, cpu: Duration, position: Option<Position>) {
        let entry = self.tasks.get_mut(&id).expect("only a running task advances");
        let job = entry.job_id;
        if entry.advance(cpu, position) {
            self.report_task(id);
        }
        self.note_cost(id, job, cpu);
    }

    pub(crate) fn task_read(&mut self, id: TaskId, reads: Reads) {
        self.tasks.get_mut(&id).expect("only a running task reads").reads = reads;
    }

    pub(crate) fn task_outgrew(&mut self, id: TaskId) -> bool {
        let entry = self.tasks.get_mut(&id).expect("only a running task grows");
        entry.wanted_bytes = self.pool.size_after(entry.memory_bytes);
        self.has_changed = true;
        entry.wanted_bytes.is_some()
    }

    pub(crate) fn task_ended(
        &mut self,
        id: TaskId,
        mut outcome: Result<(), TaskError>,
        retained_bytes: Option<u64>,
        context: &mut Context,
    ) {
        let entry = self.tasks.get_mut(&id).expect("only a running task ends");
        let was_killed = entry.state == State::Dying;
        self.pool.free(id, retained_bytes.filter(|_| !was_killed), context);
        if outcome.is_ok() && entry.replay.as_ref().is_some_and(|meter| meter.has_missed_cut) {
            // Its planner cannot use that summary, and would order the same replay for ever.
            outcome = Err(Failure::Crashed("a replay sealed across a cut".into()).into());
        }
        let has_failed = !was_killed && matches!(outcome, Err(TaskError::Failed(_)));
        if has_failed || entry.stands_still() {
            self.health.probe(context);
        }
        if has_failed && retained_bytes.is_none() {
            // What ended this executor may have ended the idle ones too, and their next tasks would take the blame.
            self.pool.retire_idle(context);
        }
        entry.ran = context.trace_time.saturating_sub(entry.started_at);
        let own = self.scratch.values().filter(|(owner, _)| *owner == (id.planner, entry.job_id));
        // A task that has added no file is not to blame, and would fit no better elsewhere.
        let has_files = entry.outputs.iter().any(|output| output.stored().is_some());
        if outcome.is_ok()
            && has_files
            && own.map(|file| file.1).sum::<u64>() > self.limits.scratch_bytes
        {
            let reason = format!("its files pass {} MiB", self.limits.scratch_bytes >> 20);
            outcome = Err(Failure::OverBudget(reason).into());
        }
        match (was_killed, entry.outputs.is_empty()) {
            (true, true) => entry.restart(),
            // Its outputs may be on their way, so its planner must order it afresh.
            (true, false) => entry.state = State::Ended(Err(TaskError::Preempted)),
            (false, _) => entry.state = State::Ended(outcome),
        }
        if entry.is_routine() {
            self.has_changed = true;
            return;
        }
        if let State::Ended(Err(TaskError::Missing(file))) = entry.state
            && file.node == context.id
        {
            self.summaries.delete(entry.job.series, file.id, context);
        }
        self.report_task(id);
    }

    /// Brings the tasks and the files in line with the orders, and reports.
    pub(crate) fn act(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let priorities = self.priorities();
        let unwanted = self.tasks.keys().filter(|id| !priorities.contains_key(id));
        for id in unwanted.copied().collect::<Vec<_>>() {
            match self.tasks[&id].has_memory() {
                true => self.kill(id, context),
                false => drop(self.tasks.remove(&id)),
            }
        }
        self.delete_orphans(context);
        self.delete_evicted(context);
        self.summaries.trim(&self.series_in_use(), self.limits.cache_bytes, context);
        self.dispatch(&priorities, context);
        self.vote(context);

        let due = self.sessions.iter().filter(|(_, session)| session.must_report);
        for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.session(id).must_report = false;
            let report = self.report(id, context);
            context.send(id.0, Body::Report(report));
        }
    }

    pub(crate) fn forget_summaries(&mut self, context: &mut Context) {
        self.summaries.trim(&self.series_in_use(), 0, context);
    }

    pub(crate) fn load(&self) -> Load {
        let count = |state: State| self.tasks.values().filter(|entry| entry.state == state).count();
        let ordered_ahead = self.tasks.values().filter(|entry| entry.is_ordered_ahead()).count();
        let is_replaying = |entry: &&Entry| entry.task.logs_in_bulk() && entry.has_memory();
        Load {
            jobs: self.sessions.values().map(|session| session.jobs.len()).sum(),
            tasks_running: count(State::Running),
            tasks_waiting: count(State::Waiting) + count(State::Suspended) - ordered_ahead,
            replays: self.tasks.values().filter(is_replaying).count(),
            reserved_bytes: self.pool.reserved_bytes(),
            summaries: self.summaries.count(),
            summary_bytes: self.summaries.bytes(),
            scratch_bytes: self.scratch.values().map(|file| file.1).sum::<u64>(),
        }
    }

    pub(crate) fn check_invariants(&self) {
        let with_memory = self.tasks.iter().filter(|(_, entry)| entry.has_memory());
        assert!(with_memory.clone().all(|(id, _)| self.pool.has_reservation(*id)));
        self.pool.check_invariants(with_memory.count());
        let (mut on_cores, mut lookups, mut lenders, mut borrowers) = (0, 0, 0, 0);
        for (priority, id) in &self.queue {
            if let Some(entry) = self.tasks.get(id).filter(|entry| entry.state == State::Running) {
                *(if priority.is_lookup() { &mut lookups } else { &mut on_cores }) += 1;
                lenders += usize::from(entry.is_blocked());
                borrowers += usize::from(entry.may_borrow_core() && !priority.is_lookup());
            }
        }
        let (cores, lent) = (self.limits.cores as usize, lenders.min(borrowers));
        assert!(on_cores <= cores + lent, "limit: {on_cores} tasks run on {cores} cores");
        assert!(lookups <= cores * LOOKUPS_PER_CORE, "limit: {lookups} lookups run at once");
        assert_eq!(on_cores + lookups, self.load().tasks_running, "leak: an unwanted task runs");
    }

    fn take_job(&mut self, session: SessionId, order: JobOrder, context: &mut Context) {
        let JobOrder { id, job, standing, has_client, admission, savepoint } = order;
        self.last_ticket = self.last_ticket.max(standing.ticket);
        if has_client {
            self.savepoints.note_wanted(id.query, context.now);
        }
        if let Some(known) = self.session(session).jobs.get_mut(&id) {
            known.standing = Standing { cpu: standing.cpu.max(known.standing.cpu), ..standing };
            known.is_new = job.is_some();
            if admission == Admission::Granted {
                known.vote = Vote::Admitted;
            }
            if let Some(savepoint) = savepoint {
                let job = known.job.clone();
                self.savepoints.insert(id.query, &job, savepoint, context.now);
            }
        } else if let Some(job) = job {
            let earlier = self.jobs().find(|(other, known)| {
                **other == id || (other.query == id.query && known.job.attempt < job.attempt)
            });
            let new = OrderedJob {
                arrival: (earlier.map_or(standing.ticket, |(_, known)| known.arrival.0), id),
                came_at: context.now,
                is_new: true,
                queue: QueueId::of(&job, standing.class),
                vote: if admission == Admission::Ask { Vote::Pending } else { Vote::Admitted },
                job,
                standing,
            };
            if admission == Admission::Ask {
                self.note_request(&new);
            }
            self.session(session).jobs.insert(id, new);
        }
    }

    /// A job that has just changed planner is listed twice.
    fn jobs(&self) -> impl Iterator<Item = (&JobId, &OrderedJob)> + Clone {
        self.sessions.values().flat_map(|session| &session.jobs)
    }

    fn take_task(&mut self, session: SessionId, mut order: TaskOrder, context: &mut Context) {
        let Some(ordered) = self.sessions[&session].jobs.get(&order.job) else { return };
        if let Some(task) = order.task.take().filter(|_| !self.tasks.contains_key(&order.id)) {
            // Two planners of one series plan alike, and the second should adopt the first one's replay.
            // If it orders the same once more it has declined to, and would go on asking for ever.
            let (job, twin) = (ordered.job.clone(), self.same_replay(ordered.job.series, &task));
            if twin.is_none_or(|twin| !self.session(session).offered.insert(twin)) {
                self.tasks.insert(order.id, Entry::new(order.job, job, task));
            }
        }
        self.route_visit(&mut order, context);
        if let Some(cut) = order.stop_at {
            self.stop_at(order.id, cut, context);
        }
        self.session(session).tasks.insert(order.id, order);
    }

    fn same_replay(&self, series: Series, task: &TaskSpec) -> Option<TaskId> {
        let ReplayOrder { span, cuts, .. } = task.replay.as_ref()?;
        let is_same = |entry: &Entry| {
            let unsealed = entry.replay.as_ref().map(|meter| meter.report.unsealed());
            let is_live = !entry.has_ended() && entry.state != State::Dying;
            is_live && entry.job.series == series && unsealed == Some(*span)
        };
        self.tasks.iter().find(|(_, entry)| cuts.is_empty() && is_same(entry)).map(|(id, _)| *id)
    }

    fn stop_at(&mut self, id: TaskId, cut: InstructionCount, context: &mut Context) {
        let Some(entry) = self.tasks.get_mut(&id) else { return };
        let is_started = matches!(entry.state, State::Running | State::Suspended);
        if let Some(meter) = entry.replay.as_mut().filter(|meter| is_started && cut < meter.stop_at)
        {
            meter.stop_at = cut;
            context.effects.push(Effect::StopAt(id, cut));
        }
    }

    fn kill(&mut self, id: TaskId, context: &mut Context) {
        let entry = self.tasks.get_mut(&id).expect("it holds memory");
        if std::mem::replace(&mut entry.state, State::Dying) != State::Dying {
            context.effects.push(Effect::Kill(id));
        }
    }

    fn report_task(&mut self, id: TaskId) {
        // Any planner of the series can use a replay.
        let replay = self.tasks.get(&id).filter(|entry| entry.replay.is_some());
        let shared = replay.map(|entry| Scope::Series(entry.job.series));
        for ((_, scope), session) in &mut self.sessions {
            session.must_report |= session.tasks.contains_key(&id) || Some(*scope) == shared;
        }
        self.has_changed = true;
    }

    fn report(&self, id: SessionId, context: &Context) -> Report {
        let (session, scope) = (&self.sessions[&id], id.1);
        let mut budget = MessageBudget::default();
        let tasks = self.tasks.iter().filter_map(|(&id, entry)| match session.tasks.get(&id) {
            Some(order) => {
                let mut report = entry.report(id, order.outputs_seen);
                if report.outcome.is_some()
                    && entry.task.profile.is_bulky
                    && !budget.has_room_for(&report)
                {
                    report.outcome = None;
                    report.outputs.1.clear();
                }
                Some(report)
            }
            None => {
                let is_live = !entry.has_ended() && entry.state != State::Dying;
                let is_shared = entry.replay.is_some() && scope == Scope::Series(entry.job.series);
                (is_live && is_shared).then(|| entry.report(id, 0))
            }
        });
        let (inventory, room) = match scope {
            Scope::Series(series) => {
                let version = self.summaries.version(series);
                let kept = self
                    .summaries
                    .of(series)
                    .filter(|(_, file)| !session.evicted.contains(&file.id));
                (
                    (version != session.inventory_seen).then(|| (version, kept.collect())),
                    self.room_for(id, series, context.now),
                )
            }
            Scope::Job(_) => (None, Room::default()),
        };
        let [idle_cores, spare_cores] = self.cores_left_for(session);
        let capacity = Capacity {
            cores: self.limits.cores,
            idle_cores,
            spare_cores,
            room,
            size: self.limits.size(),
            store: self.store,
            is_starved: context.is_starved(),
            is_sick: self.health.is_sick(),
            last_ticket: self.last_ticket,
        };
        let new = session.jobs.iter().filter(|(_, ordered)| ordered.is_new);
        let savepoints =
            new.filter_map(|(&id, it)| Some((id, self.savepoints.of(id.query, &it.job)?)));
        let others = self.sessions.iter().filter(|(other, _)| other.1 == scope && **other != id);
        Report {
            scope,
            casualties: others.flat_map(|(_, other)| other.casualties.clone()).collect(),
            heeded: session.last_orders,
            jobs: session.jobs.iter().map(|(&id, ordered)| (id, ordered.verdict())).collect(),
            superseded: self.superseded(session),
            tasks: tasks.collect(),
            inventory,
            savepoints: savepoints.filter(|kept| budget.has_room_for(kept)).collect(),
            capacity,
        }
    }

    /// A deposed coordinator may never hear of it from etcd, and its job would compete with its successor's.
    fn superseded(&self, session: &Session) -> Vec<JobId> {
        let takeovers: Vec<_> =
            self.jobs().filter(|(_, ordered)| ordered.job.attempt > 0).collect();
        let is_superseded = |(id, ordered): &(&JobId, &OrderedJob)| {
            let mut same_query = takeovers.iter().filter(|(other, _)| other.query == id.query);
            same_query.any(|(_, other)| other.job.attempt > ordered.job.attempt)
        };
        session.jobs.iter().filter(is_superseded).map(|(id, _)| *id).collect()
    }

    /// Deletes the files whose planner has dropped their job, or is silent while another has their query,
    /// unless a savepoint names them.
    fn delete_orphans(&mut self, context: &mut Context) {
        if self.scratch.is_empty() {
            return;
        }
        let is_heard = |session: &Session| !context.is_silent_since(session.heard_at);
        let heard = self.sessions.values().filter(|session| is_heard(session));
        let served = BTreeSet::from_iter(heard.flat_map(|one| one.jobs.keys().map(|id| id.query)));
        let mut owners = BTreeSet::new();
        for (&(planner, _), session) in &self.sessions {
            let jobs =
                session.jobs.keys().filter(|id| is_heard(session) || !served.contains(&id.query));
            owners.extend(jobs.map(|&id| (planner, id)));
        }
        let named = self.savepoints.files().filter(|file| file.node == context.id);
        let named = BTreeSet::from_iter(named.map(|file| file.id));
        let is_orphan = |blob: &BlobId, (owner, _): &mut (Owner, u64)| {
            !owners.contains(owner) && !named.contains(blob)
        };
        for (blob, _) in self.scratch.extract_if(.., is_orphan) {
            context.effects.push(Effect::Delete(blob));
        }
    }

    /// Deletes the summaries that every planner which has them has given up.
    fn delete_evicted(&mut self, context: &mut Context) {
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            let mut evicted = std::mem::take(&mut self.session(id).evicted);
            let Scope::Series(series) = id.1 else { continue };
            for &blob in &evicted {
                let needs_it = |(other_id, other): (&SessionId, &Session)| {
                    matches!(other_id.1, Scope::Series(one) if self.summaries.contains(one, blob))
                        && *other_id != id
                        && !other.evicted.contains(&blob)
                };
                if !self.sessions.iter().any(needs_it) {
                    self.summaries.delete(series, blob, context);
                }
            }
            evicted.retain(|&blob| self.summaries.contains(series, blob));
            self.session(id).evicted = evicted;
        }
    }

    /// One for each planner.
    fn series_in_use(&self) -> Vec<Series> {
        let series_of = |(_, scope): &SessionId| match *scope {
            Scope::Series(series) => Some(series),
            Scope::Job(_) => None,
        };
        self.sessions.keys().filter_map(series_of).collect()
    }

    fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("its orders have come")
    }
}
