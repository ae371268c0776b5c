//! All that a [`Plan`] can see and do.

use std::{collections::VecDeque, time::Duration};

use contrail_machine::Span;

use super::{
    JobEntry, Planner, Tiling,
    cutter::Cutter,
    retries::{Retries, RetryKey},
    verdicts::Appetite,
};
use crate::{
    Account, Blob, Class, Direction, Event, Forecast, JobId, Layout, Limits, NodeId, Plan, Queue,
    Series, StoreAccess, SummaryUse, TaskId, TaskKind, TaskSpec, Tick,
    context::Context,
    tuning::{RESERVATION_MIN, SERIES_COSTS_REMEMBERED, SHARES_PER_CORE, TASKS_PER_CORE},
};

/// The planner, as one job's plan sees it during one call.
#[derive(Debug)]
pub struct PlanContext<'a> {
    planner: &'a mut Planner,
    node: &'a mut Context,
    id: JobId,
}

/// What [`PlanContext::choose_worker`] goes by.
#[derive(Clone, Copy, Debug)]
pub struct PlacementHints {
    pub kind: TaskKind,
    pub home: Option<Home>,
    /// Other tasks wait for this one, so it may crowd its worker.
    pub is_urgent: bool,
    /// See [`Profile`](crate::Profile).
    pub waits_for_reader: bool,
}

/// The worker that has a task's largest inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Home {
    pub worker: NodeId,
    pub needs_store: bool,
}

/// Where and when a task is to run.
#[derive(Clone, Copy, Debug)]
pub struct Placement {
    /// The scheduler takes another if the same work has failed, or is suspected of stopping nodes.
    pub worker: NodeId,
    /// Of one job's tasks, a worker runs those of lower rank first.
    pub rank: u64,
    /// The task that will hand over what this one starts from, straight from worker to worker.
    pub awaits: Option<TaskId>,
    /// Failures are counted by the task's kind and this key. Without a key, they never fail the job.
    pub retry_key: Option<RetryKey>,
}

#[derive(Clone, Copy, Debug)]
pub struct WorkerInfo {
    pub cores: u32,
    pub task_memory_bytes: u64,
    /// Its disk for the series' summaries.
    pub summary_room_bytes: u64,
    pub store: StoreAccess,
}

#[derive(Clone, Copy, Debug)]
pub struct TaskInfo {
    pub worker: NodeId,
    pub assigned_at: Tick,
    /// The task that must hand over before this one can start.
    pub awaits: Option<TaskId>,
    /// No other worker can take it, so moving it would be useless.
    pub is_last_resort: bool,
}

/// One of the jobs that share the series.
#[derive(Clone, Copy, Debug)]
pub struct JobInfo {
    pub id: JobId,
    pub span: Span,
    pub class: Class,
    pub summary_use: SummaryUse,
    /// Whether it waits for any instructions to be logged.
    pub awaits_logging: bool,
    /// `None` for the job that asks.
    pub forecast: Option<Forecast>,
}

/// What [`Account::Forecast`] has cost on the series that this node has lately planned, the latest last.
#[derive(Debug, Default)]
pub(crate) struct SeriesCosts(VecDeque<(Series, Duration)>);

impl Planner {
    /// Meanwhile the job has no plan, so [`PlanContext`] must never look at it.
    pub(super) fn with_plan<T>(
        &mut self,
        id: JobId,
        node: &mut Context,
        call: impl FnOnce(&mut dyn Plan, &mut PlanContext) -> T,
    ) -> T {
        let mut plan = self.job(id).plan.take().expect("calls of a plan do not nest");
        let result = call(&mut *plan, &mut PlanContext { planner: self, node, id });
        self.job(id).plan = Some(plan);
        result
    }
}

/// The job and its tasks.
impl PlanContext<'_> {
    pub fn job_id(&self) -> JobId {
        self.id
    }

    pub fn now(&self) -> Tick {
        self.node.now
    }

    pub fn limits(&self) -> &Limits {
        &self.node.limits
    }

    /// How much of the answer's text the client has. It may have come from another attempt.
    pub fn bytes_taken(&self) -> u64 {
        self.job().bytes_taken
    }

    /// Whether the job was admitted before it came to this planner.
    pub fn was_admitted_earlier(&self) -> bool {
        self.job().is_granted
    }

    /// A job that is on trial, and so not yet admitted, may have only one task at a time.
    pub fn may_start_task(&self) -> bool {
        let mut tasks = self.planner.workers.assignments.values();
        !self.job().is_on_trial || !tasks.any(|task| task.is_planned_by(self.id))
    }

    pub fn start(&mut self, mut task: TaskSpec, placement: Placement) -> TaskId {
        let Placement { worker, rank, awaits, retry_key } = placement;
        let (kind, workers) = (task.profile.kind, &self.planner.workers);
        let (appetite, retries) = (self.appetite(kind), &self.job().retries);
        let diversion =
            retry_key.map(|key| retries.diversion(kind, key, workers)).unwrap_or_default();
        let confined = workers.confine((self.id, task.subject(rank)), appetite, self.node);
        let worker = diversion.last_resort.or(confined).or(diversion.roomiest).unwrap_or(worker);
        (task.awaits, task.memory_bytes_min) =
            (awaits, task.memory_bytes_min.max(appetite.bytes_min));
        if task.logs_in_bulk() {
            task.memory_bytes_min = task.memory_bytes_min.max(self.logging_bytes(worker));
        }
        let id = self.planner.workers.assign(worker, (self.id, rank), task, self.node);
        let assignment = self.planner.workers.assignment(id);
        (assignment.retry_key, assignment.is_last_resort) =
            (retry_key, diversion.last_resort.is_some());
        id
    }

    /// The plan is not told of this. See [`Plan::withdraw`].
    pub fn withdraw(&mut self, task: TaskId) {
        self.planner.workers.withdraw(task);
    }

    pub fn is_assigned(&self, task: TaskId) -> bool {
        self.planner.workers.assignments.contains_key(&task)
    }

    pub fn task(&self, task: TaskId) -> TaskInfo {
        let super::workers::Assignment { worker, assigned_at, awaits, is_last_resort, .. } =
            self.planner.workers.assignments[&task];
        TaskInfo { worker, assigned_at, awaits, is_last_resort }
    }

    /// Sends a task what it [awaits](Placement::awaits), in case the handover has been lost. Unless that `is_urgent`, it
    /// goes with the next tick's orders.
    pub fn supply(&mut self, task: TaskId, blob: Blob, is_urgent: bool) {
        let assignment = self.planner.workers.assignment(task);
        (assignment.awaits, assignment.supplied) = (None, Some(blob));
        let worker = assignment.worker;
        self.planner.workers.view(worker).must_send |= is_urgent;
    }

    /// Tells a task that no other awaits it any more, so that it reports its end at once.
    pub fn cancel_handover(&mut self, task: TaskId) {
        self.planner.workers.route(task, None);
    }

    /// Does nothing unless the blob is a file. Files that are not deleted last until the job ends.
    pub fn delete(&mut self, blob: &Blob) {
        self.planner.workers.delete(blob);
    }

    /// Forgets the job's failures, the memory that its tasks have needed and the summaries that it has wanted.
    pub fn start_over(&mut self) {
        let job = self.planner.job(self.id);
        (job.retries, job.wants) = (Retries::default(), Vec::new());
    }

    /// Adds to the job's trace.
    pub fn log(&mut self, event: Event) {
        self.planner.workers.events.push((self.id, event));
    }

    /// Says what the planning has cost, in units of about one epoch. The planner lets other jobs go on after enough.
    pub fn count_work(&mut self, units: usize) {
        self.node.work += units as u64;
    }

    /// What the job's tasks of [`Account::Forecast`] have cost.
    pub fn forecast_cpu(&self) -> Duration {
        self.job().cpu[Account::Forecast as usize]
    }

    /// How long the job's tasks have waited for the store, in all.
    pub fn blocked_time(&self) -> Duration {
        self.job().blocked
    }

    fn job(&self) -> &JobEntry {
        &self.planner.jobs[&self.id]
    }

    fn appetite(&self, kind: TaskKind) -> Appetite {
        self.job().retries.appetite(kind)
    }
}

/// The workers.
impl PlanContext<'_> {
    /// How many cores the job may use.
    pub fn cores(&self) -> u64 {
        self.planner.workers.cores(self.node)
    }

    /// The cores that are idle, or that this job has.
    pub fn spare_cores(&self) -> u64 {
        let workers = &self.planner.workers;
        let sound = workers.live().filter(|(_, view)| view.capacity.is_sound());
        let idle: usize = sound.map(|(worker, _)| self.idle_cores(worker)).sum();
        let own =
            workers.assignments.values().filter(|one| one.job == self.id && one.awaits.is_none());
        ((idle + own.count()) as u64).min(self.cores())
    }

    pub fn live_workers(&self) -> impl Iterator<Item = WorkerInfo> {
        self.planner.workers.live().filter_map(|(worker, _)| self.worker(worker))
    }

    /// `None` unless the worker is live.
    pub fn worker(&self, worker: NodeId) -> Option<WorkerInfo> {
        let workers = &self.planner.workers;
        let capacity = workers.is_live(worker).then(|| workers.views[&worker].capacity)?;
        Some(WorkerInfo {
            cores: capacity.cores.max(1),
            task_memory_bytes: capacity.size.task_memory_bytes,
            summary_room_bytes: capacity.room.bytes,
            store: capacity.store,
        })
    }

    /// The workers that may be given such a task now, the most preferred first.
    pub fn usable_workers(&self, kind: TaskKind) -> Vec<NodeId> {
        self.planner.workers.usable(self.appetite(kind), self.node.now)
    }

    pub fn idle_cores(&self, worker: NodeId) -> usize {
        self.planner.workers.cores_left(worker, |it| it.spare_cores)
    }

    /// How many tasks the worker has on this job's account, replays included.
    pub fn tasks_at(&self, worker: NodeId) -> usize {
        self.planner.workers.assignments_at(worker).filter(|one| one.job == self.id).count()
    }

    /// How many tasks of all the series' plans could run now on each of the worker's cores.
    pub fn load_at(&self, worker: NodeId) -> f64 {
        let tasks =
            self.planner.workers.due_at(worker).filter(|task| task.replay.is_none()).count();
        tasks as f64 / f64::from(self.planner.workers.views[&worker].capacity.cores.max(1))
    }

    /// What a task of [`Footprint::Logging`](crate::Footprint) reserves on the worker, unless such tasks have been found to need more.
    pub fn logging_bytes(&self, worker: NodeId) -> u64 {
        let capacity = self.planner.workers.views[&worker].capacity;
        let of_core = capacity.size.task_memory_bytes / u64::from(capacity.cores.max(1));
        let least =
            self.job().job.layout.guest_bytes.saturating_mul(2).saturating_add(RESERVATION_MIN);
        (of_core / SHARES_PER_CORE * (SHARES_PER_CORE - 1)).max(least)
    }

    /// What tasks of this kind have been found to need, by running out of memory.
    pub fn learnt_memory_bytes(&self, kind: TaskKind) -> u64 {
        self.appetite(kind).bytes_min
    }

    /// A task runs at its home if [it can](PlanContext::can_work_at), and otherwise where this job has least to do.
    /// `None` if that worker has enough of this job's tasks for now.
    pub fn choose_worker(&self, hints: PlacementHints) -> Option<NodeId> {
        let workers = self.may_start_task().then_some(&self.planner.workers)?;
        // Tasks that may be waiting for the reader take no place from those that earlier text needs.
        let load = |worker: NodeId| {
            let own = workers.due_at(worker).filter(|task| task.is_planned_by(self.id));
            let rivals =
                own.filter(|task| hints.waits_for_reader || !task.profile.waits_for_reader);
            rivals.count() as f64 / f64::from(workers.views[&worker].capacity.cores.max(1))
        };
        let home = hints.home.filter(|&home| self.can_work_at(hints.kind, home));
        let worker = home.map(|home| home.worker).or_else(|| {
            let usable = self.in_order_of_choice(self.usable_workers(hints.kind));
            usable.into_iter().min_by(|one, other| load(*one).total_cmp(&load(*other)))
        })?;
        (hints.is_urgent || load(worker) < TASKS_PER_CORE as f64).then_some(worker)
    }

    /// A task leaves a home that is too small, is sick, has just failed a task, or lacks the store that it needs.
    pub fn can_work_at(&self, kind: TaskKind, Home { worker, needs_store }: Home) -> bool {
        let (workers, view) = (&self.planner.workers, &self.planner.workers.views[&worker]);
        let is_sound = self.node.now >= view.distrusted_until
            && !view.capacity.is_sick
            && !workers.quarantine.withholds(worker, view)
            && (view.capacity.store == StoreAccess::Prompt || !needs_store);
        (is_sound && workers.fits(self.appetite(kind), view))
            || self.usable_workers(kind).contains(&worker)
    }

    /// This node is first. But reads that leave most workers out each begin elsewhere, or all would crowd the same few.
    fn in_order_of_choice(&self, mut workers: Vec<NodeId>) -> Vec<NodeId> {
        let (job, count) = (&self.job().job, workers.len());
        match job.independent_tasks.filter(|_| job.queue == Queue::Reads) {
            Some(tasks) if (2..=count / 2).contains(&tasks) => {
                workers.rotate_left((self.id.query.0 % count as u128) as usize);
            }
            _ => workers.sort_by_key(|worker| *worker != self.node.id),
        }
        workers
    }
}

/// The series, whose summaries the scheduler makes and shares among its jobs.
impl PlanContext<'_> {
    /// Replaces the list of the spans whose summaries the job needs, the soonest first. Each has the direction in which
    /// it will be crossed.
    pub fn want_summaries(&mut self, wants: Vec<(Span, Direction)>) {
        self.planner.job(self.id).wants = wants;
    }

    /// For a plan that has changed its method. A job begins with [`SummaryUse::Required`].
    pub fn set_summary_use(&mut self, summary_use: SummaryUse) {
        let job = self.planner.job(self.id);
        (job.summary_use, job.must_plan, job.must_report, job.progress) =
            (summary_use, true, true, None);
        job.held_for.take_if(|_| summary_use == SummaryUse::None);
        self.planner.workers.notify_all();
        self.planner.must_place = true;
        if summary_use == SummaryUse::None {
            self.planner.pass_on_replays(self.id);
        }
    }

    /// Drops the summary of `span`, and has the next replay there seal sooner. Returns false if that has been tried enough.
    pub fn replay_in_shorter_epochs(&mut self, span: Span) -> bool {
        let is_divided = self.planner.job(self.id).retries.divide(span);
        if let Some(file) = self.planner.tiling.summary(span).filter(|_| is_divided) {
            self.planner.evict(span, file);
        }
        is_divided
    }

    pub fn tiling(&self) -> &Tiling {
        &self.planner.tiling
    }

    /// Of the longest recording that a job of the series has been about, with its checkpoints.
    pub fn layout(&self) -> &Layout {
        &self.planner.layout
    }

    /// A shorter epoch of `span` is not worth the plain replay that leads up to it.
    pub fn shortest_epoch(&self, span: Span) -> u64 {
        Cutter::new(span, self.layout()).shortest()
    }

    /// How many ordinary replays one of this series costs.
    pub fn cost_factor(&self) -> f64 {
        self.planner.cost_factor(self.node)
    }

    /// `None` until the series has a summary.
    pub fn summary_bytes_per_instruction(&self) -> Option<f64> {
        let [bytes, instructions] = self.planner.sealed;
        (instructions > 0).then(|| bytes as f64 / instructions as f64)
    }

    /// The instructions that the job wants, or will want, and that no replay has logged.
    pub fn unlogged_instructions(&self) -> u64 {
        let replays =
            self.planner.workers.assignments.values().filter_map(|one| one.replay.as_ref());
        let (job, span) = (self.job(), self.job().job.span);
        let logged =
            replays.filter(|replay| replay.span.overlaps(span)).map(|replay| replay.logged());
        let unsealed = match job.summary_use {
            SummaryUse::None => self.tiling().unsealed_in(span),
            _ => self.planner.unsealed_wants(job),
        };
        unsealed.saturating_sub(logged.sum())
    }

    /// This job is among them.
    pub fn jobs(&self) -> impl Iterator<Item = JobInfo> {
        self.planner.jobs.iter().map(|(&id, job)| JobInfo {
            id,
            span: job.job.span,
            class: job.standing.class,
            summary_use: job.summary_use,
            awaits_logging: job.unsealed > 0,
            forecast: job.plan.as_ref().and_then(|plan| plan.demand().forecast),
        })
    }

    /// Like [`PlanContext::forecast_cpu`], for all jobs of the series that this node has planned.
    pub fn forecast_cpu_of_series(&self) -> Duration {
        let running = self.planner.jobs.values().map(|job| job.cpu[Account::Forecast as usize]);
        running.fold(self.node.series_costs.of(self.planner.series), Duration::saturating_add)
    }
}

impl JobInfo {
    /// Whether it cannot end before more of the series' summaries have been made.
    pub fn awaits_summaries(&self) -> bool {
        self.awaits_logging && self.summary_use == SummaryUse::Required
    }
}

impl PlacementHints {
    /// For a task that others wait for.
    pub fn urgent(kind: TaskKind, home: Option<Home>) -> PlacementHints {
        PlacementHints { kind, home, is_urgent: true, waits_for_reader: false }
    }
}

impl Placement {
    /// For a task that goes before the job's others, and whose failures fail no job.
    pub fn on(worker: NodeId) -> Placement {
        Placement { worker, rank: 0, awaits: None, retry_key: None }
    }
}

impl SeriesCosts {
    pub(super) fn add(&mut self, series: Series, cpu: Duration) {
        let total = self.of(series).saturating_add(cpu);
        self.0.retain(|(other, _)| *other != series);
        self.0.push_back((series, total));
        self.0.drain(..self.0.len().saturating_sub(SERIES_COSTS_REMEMBERED));
    }

    fn of(&self, series: Series) -> Duration {
        self.0.iter().rfind(|(other, _)| *other == series).map_or(Duration::ZERO, |(_, cpu)| *cpu)
    }
}
