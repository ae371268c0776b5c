//! Turns the jobs of one scope into tasks, and places those.
//!
//! A planner holds nothing that cannot be found again: a successor learns of the summaries and
//! the replays from the workers, and of the jobs and the lost workers from their clients. So two planners of one
//! series may overlap, which only repeats some work.

mod absence;
mod admission;
mod balance;
mod convoy;
mod cutter;

mod losses;

mod placement;
mod plan_context;
mod quarantine;
mod reports;
mod retries;
mod room;
mod savepoints;
mod standing;
mod status;
mod tiling;
mod transfers;
mod verdicts;

mod workers;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use contrail_machine::{InstructionCount, Span};

use self::{
    losses::Losses,
    retries::Retries,
    transfers::Transfers,
    verdicts::{Appetite, Attempt},
    workers::{State, Workers},
};
pub(crate) use self::{plan_context::SeriesCosts, quarantine::Subject};
pub use self::{
    plan_context::{Home, JobInfo, Placement, PlacementHints, PlanContext, TaskInfo, WorkerInfo},
    retries::RetryKey,
    tiling::{Tile, TileState, Tiling},
};
use crate::{
    Account, Admission, AnswerParts, Class, Direction, Event, Failure, JobId, JobSpec, Layout,
    MakePlan, NodeId, Part, Plan, Progress, Resource, Series, SummaryUse, TaskError, TraceEntry,
    context::Context,
    message::{JobOrder, KeptSavepoint, Request, Scope, Standing},
    tuning::{
        EPOCHS_PLANNED_PER_TICK, MOVES_REMEMBERED, ORPHAN_LASTS, READER_AWAITED, SAVEPOINT_HOLDERS,
        STANDBYS_CALLED_AFTER, SURVEY_LASTS, SUSPECT_AFTER, TRACE_ENTRIES_MAX, WIDE_PASSES_AT_ONCE,
    },
    units::Tick,
};

#[derive(Debug)]
pub(crate) struct Planner {
    scope: Scope,
    series: Series,
    /// Of the longest recording that a job has been about. Those of other jobs are its beginnings.
    layout: Layout,
    started_at: Tick,
    /// Reports that answer an earlier sequence number were meant for a predecessor on this node.
    first_serial: u64,
    jobs: BTreeMap<JobId, JobEntry>,
    workers: Workers,
    transfers: Transfers,
    tiling: Tiling,
    must_place: bool,
    must_balance: bool,
    /// When balancing last found no idle core.
    all_busy_at: Tick,

    // What has been learnt of the series.
    /// The ticks and the instructions of all logging.
    logged: [u64; 2],
    /// The bytes and the instructions of all summaries.
    sealed: [u64; 2],
    /// The ticks that the latest restores took.
    restores: Vec<u64>,
    replay_appetite: Appetite,
    failed_replays: Vec<(Span, Attempt)>,
    /// The spans that have been taken from a worker whole, until they are sealed.
    restarted: Vec<Span>,
    /// The spans whose summary alone has passed a worker's room.
    oversized: Vec<Span>,
    moves: Vec<(Span, Move)>,
}

#[derive(Debug)]
struct JobEntry {
    /// Without its checkpoints, which no worker needs. The planner's own layout has them.
    job: Arc<JobSpec>,
    phase: JobPhase,
    /// A client has said that it was admitted earlier.
    is_granted: bool,
    standing: Standing,
    /// It has not been admitted yet, and so may have only one task at a time.
    is_on_trial: bool,
    /// `None` only during [`Planner::with_plan`].
    plan: Option<Box<dyn Plan>>,
    summary_use: SummaryUse,
    /// See [`PlanContext::want_summaries`].
    wants: Vec<(Span, Direction)>,
    retries: Retries,
    /// The best class that it can still have. Only the measured pace of the series can improve again.
    best_class: Class,
    /// The instructions that it wants and that have no summary.
    unsealed: u64,
    /// The most that `unsealed` has been. A wide job keeps that size, or its passes would go before the next narrow query's replays.
    unsealed_max: u64,
    added_at: Tick,
    /// For how long its client has had text to take, without catching up.
    ticks_unread: u64,
    /// When the next epoch that it needs last had a summary or a replay.
    supplied_at: Tick,
    /// Its stages may run, so it holds their files from now on.
    has_begun: bool,
    /// It may lead a convoy.
    waits_for_company: bool,
    /// Another planner had it, and what that one lost has yet to be planned again.
    is_inherited: bool,
    losses: Losses,
    /// It starts nothing, and waits for a worker that has more of this.
    held_for: Option<Resource>,
    ticks_held: u64,

    /// The planner's serial number when it came.
    arrival: u64,
    /// The most of the answer's text that a client has said it has.
    bytes_taken: u64,
    clients: BTreeMap<NodeId, Subscription>,
    /// Where the parts that can be fetched end, and the answer's length once that is known.
    answer: (Option<u64>, Option<u64>),
    is_complete: bool,
    /// For each [`Account`].
    cpu: [Duration; 3],
    /// How long its tasks have waited for the store, in all.
    blocked: Duration,
    /// What the next orders are to leave with the workers.
    savepoint: Option<KeptSavepoint>,
    moves_before: usize,
    trace: Vec<TraceEntry>,
    trace_start: Duration,
    must_plan: bool,
    /// The planner's serial number when it was last planned. A step begins with the job that has waited for longest.
    planned_at: u64,
    must_report: bool,
    /// As it was last worked out, unless that is due again.
    progress: Option<Progress>,
}

#[derive(Clone, Debug, PartialEq)]
enum JobPhase {
    /// Its cost is not known until the workers have said what they hold.
    Surveying,
    /// Its workers vote on whether it is admitted.
    Asking,
    /// It has been admitted, or is on trial while they vote.
    Running,
    Failed(Failure),
}

#[derive(Debug, Default)]
struct Subscription {
    heard_at: Tick,
    last_request: u64,
    trace_taken: usize,
    wants_epochs: bool,
}

/// Why some instructions changed worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Move {
    Theft,
    Retry,
}

impl Planner {
    pub(crate) fn new(scope: Scope, job: &JobSpec, context: &mut Context) -> Planner {
        let mut planner = Planner {
            scope,
            series: job.series,
            layout: job.layout.clone(),
            started_at: context.now,
            first_serial: context.next_serial(),
            jobs: BTreeMap::new(),
            workers: Workers::default(),
            transfers: Transfers::default(),
            tiling: Tiling::default(),
            must_place: false,
            must_balance: false,
            all_busy_at: context.now,
            logged: [0; 2],
            sealed: [0; 2],
            restores: Vec::new(),
            replay_appetite: Appetite::default(),
            failed_replays: Vec::new(),
            restarted: Vec::new(),
            oversized: Vec::new(),
            moves: Vec::new(),
        };
        planner.workers.is_alone = job.is_one_task();
        planner.workers.set_members(&[], context);
        planner
    }

    pub(crate) fn avoid(&mut self, node: NodeId, context: &mut Context) {
        self.workers.note_silence(node, context.now);
        self.lose_worker(node, "it is dead or silent", context);
    }

    /// Does nothing if the job is known, or malformed.
    pub(crate) fn add_job(
        &mut self,
        id: JobId,
        job: &Arc<JobSpec>,
        make_plan: MakePlan,
        context: &mut Context,
    ) {
        let Some(plan) = (!self.jobs.contains_key(&id)).then(|| make_plan(job)).flatten() else {
            return;
        };
        if job.layout.instructions > self.layout.instructions {
            self.layout = job.layout.clone();
        }
        if job.is_suspect {
            self.workers.quarantine.distrust(id.client);
        }
        let standing = self.first_standing(job);

        let mut job = job.clone();
        if !job.layout.checkpoints.is_empty() {
            Arc::make_mut(&mut job).layout.checkpoints = Vec::new();
        }
        let entry = JobEntry {
            job,
            phase: JobPhase::Surveying,
            is_granted: false,
            standing,
            is_on_trial: false,
            plan: Some(plan),
            summary_use: SummaryUse::Required,
            wants: Vec::new(),
            retries: Retries::default(),
            best_class: standing.class,
            unsealed: 0,
            unsealed_max: 0,
            added_at: context.now,
            ticks_unread: 0,
            supplied_at: context.now,
            has_begun: false,
            waits_for_company: true,
            is_inherited: false,
            losses: Losses::default(),
            held_for: None,
            ticks_held: 0,

            arrival: context.next_serial(),
            bytes_taken: 0,
            clients: BTreeMap::new(),
            answer: (None, None),
            is_complete: false,
            cpu: Default::default(),
            blocked: Duration::ZERO,
            savepoint: None,
            moves_before: self.moves.len(),
            trace: Vec::new(),
            trace_start: context.trace_time,
            must_plan: true,
            planned_at: 0,
            must_report: true,
            progress: None,
        };
        self.jobs.insert(id, entry);
        self.evict_summaries_across_cuts();
    }

    /// Returns false if the job is not known.
    pub(crate) fn heed(
        &mut self,
        from: NodeId,
        sequence: u64,
        request: Request,
        context: &mut Context,
    ) -> bool {
        let Some(job) = self.jobs.get_mut(&request.id) else { return false };
        if job.clients.get(&from).is_some_and(|known| sequence <= known.last_request) {
            return true;
        }
        if let Some(members) = &request.members {
            self.workers.set_members(members, context);
        }
        for node in request.abandoned.iter().filter(|node| **node != context.id) {
            // The survey need not wait for it. If it lives, it joins with its first report.
            let view = self.workers.views.get_mut(node).filter(|view| view.state == State::New);
            view.into_iter().for_each(|view| view.state = State::Lost);
        }
        let Request { trace_taken, wants_epochs, casualties, absent, .. } = request;
        self.workers.note_absent(absent, context.now);
        if !job.clients.contains_key(&from) {
            self.workers.inherit(casualties, context);
            job.losses.raise_to(job.job.attempt as usize + request.abandoned.len(), context.now);
        }
        self.workers.invite(from, context);
        if job.job.is_joint {
            self.workers.quarantine.joint_client = Some(from);
        }
        let heard_at = context.now;
        job.clients.insert(
            from,
            Subscription { heard_at, last_request: sequence, trace_taken, wants_epochs },
        );
        if request.admission == Admission::Granted && job.awaits_admission() {
            (job.is_granted, job.is_inherited) = (true, !request.abandoned.is_empty());
        }
        let has_read = request.bytes_taken > job.bytes_taken;
        job.must_plan |= has_read || job.ticks_between_plans() == 1;
        if has_read && job.answer.0.is_none_or(|end| end <= request.bytes_taken) {
            job.ticks_unread = 0;
        }
        (job.bytes_taken, job.must_report) = (job.bytes_taken.max(request.bytes_taken), true);
        self.with_plan(request.id, context, |plan, it| plan.deliver(it));
        match request.fetch_error {
            Some(TaskError::Missing(file)) => self.lose_file(file, context),
            Some(TaskError::Unreachable(file)) => self.blame_delivery([from, file.node], context),
            _ => {}
        }
        true
    }

    pub(crate) fn release(&mut self, from: NodeId, sequence: u64, id: JobId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.clients.retain(|client, known| *client != from || sequence < known.last_request);
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.workers.is_alone &= now.since(self.started_at) < STANDBYS_CALLED_AFTER;
        let is_silent = |(id, view): &(&NodeId, &workers::View)| {
            **id != context.id
                && view.state != State::Lost
                && context.is_silent_since(view.heard_at)
        };
        let silent: Vec<NodeId> =
            self.workers.views.iter().filter(is_silent).map(|one| *one.0).collect();
        for worker in silent {
            context.suspect(worker);
            self.workers.note_silence(worker, now);
            self.lose_worker(worker, "it is silent", context);
        }
        self.workers.readmit_if_none_is_left(now);
        for job in self.jobs.values_mut() {
            job.clients.retain(|_, client| now.since(client.heard_at) < ORPHAN_LASTS);
            if (now.0 + job.arrival).is_multiple_of(job.ticks_between_plans()) {
                (job.must_plan, job.progress) = (true, None);
            }
            job.tick_hold(&self.workers);

            job.ticks_unread += u64::from(job.answer.0.is_some());
        }
        self.job_ids().into_iter().for_each(|id| self.tick_savepoint(id, context));
        self.workers.notify_all();
        (self.must_place, self.must_balance) = (true, true);
    }

    /// Starts what can be started, and says so. Returns false once there is nothing left to do.
    pub(crate) fn act(&mut self, context: &mut Context) -> bool {
        self.drop_finished_jobs(context);
        if self.jobs.is_empty() {
            self.record_events(context);
            self.workers.close(self.scope, context);
            return false;
        }
        self.must_place |= self.workers.begin_trial(context.now);
        let mut ids = self.job_ids();
        ids.sort_by_key(|id| self.jobs[id].planned_at);
        let work_max = context.work.saturating_add(context.limits.planning_work_per_step);
        loop {
            let has_new_summaries = std::mem::take(&mut self.tiling.has_new_summaries);
            let has_lost_summaries = std::mem::take(&mut self.tiling.has_lost_summaries);
            self.must_place |= has_new_summaries || has_lost_summaries;
            for &id in &ids {
                if self.jobs[&id].awaits_admission() {
                    self.admit(id, context);
                }
                let job = self.jobs.get_mut(&id).expect("it is listed");
                job.must_plan |= (has_new_summaries && job.standing.is_cold) || has_lost_summaries;
                let is_in_bounds = context.work <= work_max || matches!(self.scope, Scope::Job(_));
                if job.must_plan && is_in_bounds {
                    (job.must_plan, job.planned_at) = (false, context.next_serial());
                    self.advance(id, context);
                }
            }
            // Placing goes through every epoch. While no replay is wanted it only evicts, which can wait for a tick.
            let may_place = self.must_balance || self.jobs.values().any(|job| job.standing.is_cold);
            if std::mem::take(&mut self.must_place)
                && may_place
                && self.has_summaries()
                && self.is_surveyed(context)
            {
                self.place(context);
                if std::mem::take(&mut self.must_balance) && self.balance(context) {
                    self.must_place = true;
                }
            }
            if !self.must_place && !self.tiling.has_new_summaries && !self.tiling.has_lost_summaries
            {
                break;
            }
        }
        self.record_events(context);
        self.claim_room();
        self.announce_own_tasks(context);
        let (jobs, planner, now) = (&self.jobs, context.id, context.now);
        let is_planner_live = self.workers.is_live(planner);
        let holders = Vec::from_iter(self.workers.live().take(SAVEPOINT_HOLDERS).map(|it| it.0));
        let jobs_for = |worker| {
            let is_told = |job: &JobEntry| {
                job.phase == JobPhase::Running
                    || (job.phase == JobPhase::Asking
                        && (worker == planner || !is_planner_live || !job.is_judged_locally()))
            };
            jobs.iter()
                .filter(|(_, job)| is_told(job))
                .map(|(&id, job)| job.order(id, worker, &holders, now))
                .collect()
        };
        self.workers.send_orders(self.scope, jobs_for, context);
        for id in ids {
            let job = self.jobs.get_mut(&id).expect("it is listed");
            job.savepoint = None;
            if std::mem::take(&mut job.must_report) {
                self.send_status(id, context);
            }
        }
        true
    }

    pub(crate) fn has_jobs_to_plan(&self) -> bool {
        self.jobs.values().any(|job| job.must_plan)
    }

    /// One core for each epoch or part that is left, up to what a query may have.
    pub(crate) fn cores_wanted(&self, context: &Context) -> u64 {
        let is_cold = self.jobs.values().any(|job| {
            job.phase == JobPhase::Running && job.unsealed > 0 && job.may_want_summaries()
        });
        let tasks = self.workers.assignments.values().filter(|one| one.awaits.is_none()).count();
        let useful = if is_cold { self.layout.checkpoints.len().max(tasks) } else { tasks };
        (useful as u64).min(context.limits.cores_per_query.into())
    }

    pub(crate) fn check_invariants(&self) {
        self.tiling.check_invariants();
        self.workers.check_invariants();
        for tile in self.tiling.tiles() {
            match tile.state {
                TileState::Planned => {}
                TileState::Replaying(task) => {
                    let replay = self.workers.assignments[&task].replay.as_ref();
                    assert_eq!(replay.map(|replay| replay.span), Some(tile.span));
                }
                TileState::Sealed(file, _) => {
                    assert_eq!(self.workers.views[&file.node].state, State::Live);
                    assert_eq!(self.cuts_within(tile.span).next(), None, "{tile:?} hides a cut");
                }
            }
        }
        for assignment in self.workers.assignments.values() {
            let job = &self.jobs[&assignment.job];
            assert!(job.phase == JobPhase::Running, "a task of a job that is {:?}", job.phase);
            let is_gone = |earlier| !self.workers.assignments.contains_key(&earlier);
            assert!(!assignment.awaits.is_some_and(is_gone), "a task awaits one that is gone");
        }
        let mut planned = Vec::new();
        for (&id, job) in &self.jobs {
            job.plan().check_invariants();
            planned.extend(job.plan().tasks().into_iter().map(|task| (task, id)));
        }
        planned.sort();
        let assigned = self.workers.assignments.iter().filter(|(_, one)| one.replay.is_none());
        assert!(
            assigned.map(|(&task, one)| (task, one.job)).eq(planned),
            "a plan has lost track of a task"
        );
    }

    /// Lets a running job's plan start what is ready.
    fn advance(&mut self, id: JobId, context: &mut Context) {
        if self.jobs[&id].phase != JobPhase::Running {
            return;
        }
        self.with_plan(id, context, |plan, it| plan.revise(it));
        if !self.has_turn(id) || self.jobs[&id].held_for.is_some() {
            return self.job(id).wants.clear();
        }
        let job = self.job(id);
        job.has_begun = true;
        if job.retries.has_failures() {
            job.note_files();
        }
        let wants = job.wants.clone();
        self.with_plan(id, context, |plan, it| {
            plan.start_ready_tasks(it);
            plan.deliver(it);
        });
        let job = self.job(id);
        let (wants_changed, was_cold) = (wants != job.wants, job.standing.is_cold);
        let AnswerParts { parts, bytes } = job.plan().answer();
        let answer = (parts.last().map(Part::end), bytes);
        job.must_report |= std::mem::replace(&mut job.answer, answer) != answer;
        self.update_standing(id, context);
        self.must_place |= wants_changed && (was_cold || self.jobs[&id].standing.is_cold);
    }

    fn job(&mut self, id: JobId) -> &mut JobEntry {
        self.jobs.get_mut(&id).expect("it is listed")
    }

    fn job_ids(&self) -> Vec<JobId> {
        self.jobs.keys().copied().collect()
    }

    /// Of the jobs that take turns, only a few begin at a time, in order.
    fn has_turn(&self, id: JobId) -> bool {
        let takes_turns = |job: &JobEntry| job.phase == JobPhase::Running && job.job.takes_turns;
        let own = &self.jobs[&id];
        // The oldest is first whatever its class, or a stream of better ones would keep it from ever beginning.
        let oldest =
            self.jobs.values().filter(|job| takes_turns(job)).map(|job| job.standing.ticket).min();
        let place = |job: &JobEntry| {
            (Some(job.standing.ticket) != oldest, job.standing.class, job.standing.ticket)
        };
        let is_ahead =
            |job: &&JobEntry| takes_turns(job) && (job.has_begun || place(job) < place(own));
        own.has_begun
            || !takes_turns(own)
            || self.jobs.values().filter(is_ahead).count() < WIDE_PASSES_AT_ONCE
    }

    fn is_surveyed(&self, context: &Context) -> bool {
        context.now.since(self.started_at) >= SURVEY_LASTS
            || self.workers.views.values().all(|view| view.state != State::New)
    }

    fn has_summaries(&self) -> bool {
        matches!(self.scope, Scope::Series(_))
    }

    /// The running jobs, in the order in which they are served.
    fn jobs_in_order(&self) -> Vec<JobId> {
        let running = self.jobs.iter().filter(|(_, job)| job.phase == JobPhase::Running);
        let mut jobs: Vec<_> = running.map(|(&id, job)| (job.place(), id)).collect();
        jobs.sort();
        jobs.into_iter().map(|(.., id)| id).collect()
    }

    fn first_job_overlapping(&self, span: Span) -> Option<JobId> {
        self.jobs_in_order().into_iter().find(|id| {
            let job = &self.jobs[id];
            job.job.span.overlaps(span) && job.may_want_summaries()
        })
    }

    fn cuts_within(&self, span: Span) -> impl Iterator<Item = InstructionCount> {
        self.jobs.values().flat_map(move |job| {
            // A longer length of the run has events that are no part of this job's recording.
            let end =
                Some(job.job.layout.instructions).filter(|&end| span.start < end && end < span.end);
            job.plan().cuts_within(span).into_iter().chain(end)
        })
    }

    /// For a job whose replay, or whose task over `span`, has ended with `error` once too often.
    fn fail_or_hold_job(
        &mut self,
        id: JobId,
        (failure, error): (Failure, &TaskError),
        span: Option<Span>,
        context: &mut Context,
    ) {
        let Failure::OverBudget(reason) = failure else {
            return self.fail_job(id, failure, context);
        };
        let lacking =
            if *error == TaskError::OutOfMemory { Resource::Memory } else { Resource::Disk };
        let has_other_way =
            self.with_plan(id, context, |plan, it| plan.over_budget(lacking, span, it));
        let job = self.jobs.get_mut(&id).expect("it is listed");
        (job.must_plan, job.must_report) = (true, job.must_report || has_other_way);
        if !has_other_way && let Err(failure) = job.hold(lacking, reason, &self.workers) {
            self.fail_job(id, failure, context);
        }
    }

    fn fail_job(&mut self, id: JobId, failure: Failure, context: &mut Context) {
        self.end_job(id, failure.clone(), Event::Failed { failure }, context);
    }

    fn end_job(&mut self, id: JobId, failure: Failure, event: Event, context: &mut Context) {
        self.with_plan(id, context, |plan, it| plan.withdraw_all(it));
        let job = self.job(id);
        job.wants.clear();
        (job.phase, job.must_report) = (JobPhase::Failed(failure), true);
        self.workers.events.push((id, event));
        self.workers.notify_all();
        self.pass_on_replays(id);
    }

    /// A job lasts while it has a client.
    fn drop_finished_jobs(&mut self, context: &mut Context) {
        let over = self.jobs.iter().filter(|(_, job)| job.clients.is_empty());
        let over: Vec<JobId> = over.map(|one| *one.0).collect();
        for id in over {
            self.with_plan(id, context, |plan, it| plan.withdraw_all(it));
            let job = self.jobs.remove(&id).expect("it is listed");
            let forecast_cpu = job.cpu[Account::Forecast as usize];
            if !forecast_cpu.is_zero() {
                context.series_costs.add(self.series, forecast_cpu);
            }
            self.break_up_convoys(&job);
            self.pass_on_replays(id);
            if !job.is_complete {
                self.workers.notify_all();
            }
        }
    }

    /// The replays on the account of a job that has ended go to another that can use them, or stop.
    fn pass_on_replays(&mut self, id: JobId) {
        let own = self.workers.assignments.iter().filter(|(_, one)| one.job == id);
        let own = own.filter_map(|(task, one)| Some((*task, one.rank, one.replay.as_ref()?.span)));
        for (task, rank, span) in own.collect::<Vec<_>>() {
            match self.first_job_overlapping(span) {
                Some(heir) => self.workers.charge(task, (heir, rank)),
                None => _ = self.withdraw_replay(task),
            }
        }
    }

    /// Tells the running jobs that `span` concerns.
    fn note(&mut self, span: Span, event: Event) {
        for (&id, job) in &self.jobs {
            if job.phase == JobPhase::Running && job.job.span.overlaps(span) {
                self.workers.events.push((id, event.clone()));
            }
        }
    }

    fn note_move(&mut self, span: Span, kind: Move) {
        if self.moves.len() < MOVES_REMEMBERED && !span.is_empty() {
            self.moves.push((span, kind));
        }
    }

    fn was_stolen(&self, span: Span) -> bool {
        self.moves.iter().any(|&(moved, kind)| kind == Move::Theft && moved.overlaps(span))
    }

    fn record_events(&mut self, context: &mut Context) {
        for (id, event) in self.workers.events.drain(..) {
            if let Some(job) =
                self.jobs.get_mut(&id).filter(|job| job.trace.len() < TRACE_ENTRIES_MAX)
            {
                let at = context.trace_time.saturating_sub(job.trace_start);
                job.trace.push(TraceEntry { at, event: event.clone() });
            }
            context.log(id, event);
        }
    }
}

impl JobEntry {
    /// Whether it has had text to take for so long that it ends at no pace that another should wait for.
    fn waits_for_reader(&self) -> bool {
        self.ticks_unread >= READER_AWAITED
    }

    fn may_want_summaries(&self) -> bool {
        self.summary_use != SummaryUse::None
    }

    fn plan(&self) -> &dyn Plan {
        self.plan.as_deref().expect("it is not being called")
    }

    fn note_files(&mut self) {
        self.retries.note_files(self.plan.as_deref().expect("it is not being called"));
    }

    /// Planning goes through every epoch, and while it does no other job moves on. So a job of many epochs is planned
    /// when its own tasks end, and otherwise only now and then.
    fn ticks_between_plans(&self) -> u64 {
        1 + (self.plan().demand().epochs / EPOCHS_PLANNED_PER_TICK) as u64
    }

    /// The least is served first.
    fn place(&self) -> (u32, u64) {
        (self.standing.level, self.standing.ticket)
    }

    fn order(&self, id: JobId, worker: NodeId, holders: &[NodeId], now: Tick) -> JobOrder {
        let admission = if self.awaits_admission() { Admission::Ask } else { Admission::Granted };
        let has_client = self.clients.values().any(|it| now.since(it.heard_at) < SUSPECT_AFTER);
        let is_kept_there = |kept: &KeptSavepoint| {
            holders.contains(&worker) || kept.savepoint.files.iter().any(|file| file.node == worker)
        };
        let savepoint =
            self.savepoint.as_ref().filter(|it| has_client && is_kept_there(it)).cloned();
        JobOrder {
            id,
            job: Some(self.job.clone()),
            standing: self.standing,
            has_client,
            admission,
            savepoint,
        }
    }
}
