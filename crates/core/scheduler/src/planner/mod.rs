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
mod dataflow;
mod losses;
mod method;
mod placement;
mod quarantine;
mod reports;
mod room;
mod standing;
mod status;
mod tiling;
mod transfers;
mod verdicts;
mod waypoints;
mod workers;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use contrail_machine::{InstructionCount, Span};
use contrail_scout::Course;

use self::{
    absence::Resource,
    dataflow::Dataflow,
    losses::Losses,
    tiling::{TileState, Tiling},
    transfers::Transfers,
    verdicts::{Appetite, Attempt},
    workers::{State, Workers},
};
pub(crate) use self::{method::ScoutingCosts, quarantine::Subject};
use crate::{
    Admission, Choice, Class, Event, Failure, Job, JobId, Layout, Method, NodeId, Part, Progress,
    Series, TaskError, TraceEntry,
    context::Context,
    message::{JobOrder, Request, Scope, Standing},
    tuning::{
        BOOKMARK_HOLDERS, MOVES_REMEMBERED, ORPHAN_LASTS, READER_AWAITED, STANDBYS_CALLED_AFTER,
        SURVEY_LASTS, SUSPECT_AFTER, TRACE_ENTRIES_MAX, WIDE_PASSES_AT_ONCE,
    },
    units::Tick,
    waypoint::Waypoint,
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
    job: Arc<Job>,
    phase: JobPhase,
    /// A client has said that it was admitted earlier.
    is_granted: bool,
    standing: Standing,
    /// `None` until the workers have been surveyed, and for a job that is no query.
    choice: Option<Choice>,
    /// Until its scouts are sent out. It has the job's own checkpoints, which a longer length may have let expire.
    course: Option<Course>,
    /// The best class that it can still have. Only the measured pace of the series can improve again.
    best_class: Class,
    /// The instructions that it wants and that have no summary.
    unsealed: u64,
    /// The most that `unsealed` has been since it was last zero.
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
    /// Its files have found no room on any worker.
    has_filled_disks: bool,
    /// The planner's serial number when it came.
    arrival: u64,
    dataflow: Dataflow,
    clients: BTreeMap<NodeId, Subscription>,
    /// Where the parts that can be fetched end, and the answer's length once that is known.
    answer: (Option<u64>, Option<u64>),
    is_complete: bool,
    replay_cpu: Duration,
    pass_cpu: Duration,
    scout_cpu: Duration,
    /// How far its scouts had come at the last tick, and what the next orders are to leave with the workers.
    scouted: u64,
    waypoint: Option<Waypoint>,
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
    pub(crate) fn new(scope: Scope, job: &Job, context: &mut Context) -> Planner {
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

    pub(crate) fn avoid(&mut self, node: NodeId, now: Tick) {
        self.workers.note_silence(node, now);
        self.lose_worker(node, "it is dead or silent", now);
    }

    /// Does nothing if the job is known.
    pub(crate) fn add_job(&mut self, id: JobId, job: &Arc<Job>, context: &mut Context) {
        if self.jobs.contains_key(&id) {
            return;
        }
        if job.layout.instructions > self.layout.instructions {
            self.layout = job.layout.clone();
        }
        // Such a summary was made for a longer length of the run, and is of no use to this job.
        let end = job.layout.instructions;
        let tile = self.tiling.tiles().find(|tile| tile.span.start < end && end < tile.span.end);
        if let Some((span, file)) = tile.and_then(|tile| Some((tile.span, tile.summary()?))) {
            self.evict(span, file);
        }
        if job.is_suspect {
            self.workers.quarantine.distrust(id.client);
        }
        let standing = self.first_standing(job);
        let course = job.course(job.layout.checkpoints.clone());
        let mut job = job.clone();
        if !job.layout.checkpoints.is_empty() {
            Arc::make_mut(&mut job).layout.checkpoints = Vec::new();
        }
        let entry = JobEntry {
            job: job.clone(),
            phase: JobPhase::Surveying,
            is_granted: false,
            standing,
            choice: None,
            course,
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
            has_filled_disks: false,
            arrival: context.next_serial(),
            dataflow: Dataflow::new(id, job),
            clients: BTreeMap::new(),
            answer: (None, None),
            is_complete: false,
            replay_cpu: Duration::ZERO,
            pass_cpu: Duration::ZERO,
            scout_cpu: Duration::ZERO,
            scouted: 0,
            waypoint: None,
            moves_before: self.moves.len(),
            trace: Vec::new(),
            trace_start: context.trace_time,
            must_plan: true,
            planned_at: 0,
            must_report: true,
            progress: None,
        };
        self.jobs.insert(id, entry);
    }

    /// Returns false if the job is not known.
    pub(crate) fn heed(
        &mut self,
        from: NodeId,
        sequence: u64,
        request: Request,
        context: &Context,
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
        if job.job.is_link() {
            self.workers.quarantine.link_coordinator = Some(from);
        }
        let heard_at = context.now;
        job.clients.insert(
            from,
            Subscription { heard_at, last_request: sequence, trace_taken, wants_epochs },
        );
        if request.admission == Admission::Granted && job.awaits_admission() {
            (job.is_granted, job.is_inherited) = (true, !request.abandoned.is_empty());
        }
        let has_read = request.bytes_taken > job.dataflow.bytes_delivered();
        job.must_plan |= has_read || job.dataflow.ticks_between_plans() == 1;
        if has_read && job.answer.0.is_none_or(|end| end <= request.bytes_taken) {
            job.ticks_unread = 0;
        }
        job.dataflow.deliver(request.bytes_taken, &mut self.workers, context);
        job.must_report = true;
        match request.fetch_error {
            Some(TaskError::Missing(file)) => self.lose_file(file),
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
            self.lose_worker(worker, "it is silent", now);
        }
        self.workers.readmit_if_none_is_left(now);
        for job in self.jobs.values_mut() {
            job.clients.retain(|_, client| now.since(client.heard_at) < ORPHAN_LASTS);
            if (now.0 + job.arrival).is_multiple_of(job.dataflow.ticks_between_plans()) {
                (job.must_plan, job.progress) = (true, None);
            }
            job.tick_hold(&self.workers);
            job.tick_waypoint(context);
            job.ticks_unread += u64::from(job.answer.0.is_some());
        }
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
        let mut ids: Vec<JobId> = self.jobs.keys().copied().collect();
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
        let holders = Vec::from_iter(self.workers.live().take(BOOKMARK_HOLDERS).map(|it| it.0));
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
            job.waypoint = None;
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
        for (id, assignment) in &self.workers.assignments {
            let job = &self.jobs[&assignment.job];
            assert!(job.phase == JobPhase::Running, "a task of a job that is {:?}", job.phase);
            assert_eq!(assignment.replay.is_none(), job.dataflow.owns(*id));
        }
        self.jobs.values().for_each(|job| job.dataflow.check_invariants(&self.workers));
    }

    /// Moves a running job on through its stages.
    fn advance(&mut self, id: JobId, context: &mut Context) {
        if self.jobs[&id].phase == JobPhase::Running {
            self.advance_scouts(id, context);
            self.choose_method(id, context);
        }
        let has_turn = self.has_turn(id);
        let job = self.jobs.get_mut(&id).expect("it is listed");
        if job.phase == JobPhase::Running && (!has_turn || job.held_for.is_some()) {
            job.dataflow.wants.clear();
        } else if job.phase == JobPhase::Running {
            job.has_begun = true;
            let wants = job.dataflow.wants.clone();
            match job.dataflow.uses_blocks() {
                true => job.dataflow.plan_sweeps(&self.layout, &mut self.workers, context),
                false => job.dataflow.plan(&self.tiling, &mut self.workers, context),
            }
            job.dataflow.deliver(0, &mut self.workers, context);
            let (wants_changed, was_cold) = (wants != job.dataflow.wants, job.standing.is_cold);
            let (parts, bytes) = job.dataflow.parts();
            let answer = (parts.last().map(Part::end), bytes);
            job.must_report |= std::mem::replace(&mut job.answer, answer) != answer;
            self.update_standing(id, context);
            self.must_place |= wants_changed && (was_cold || self.jobs[&id].standing.is_cold);
        }
    }

    /// A wide query's passes keep files on every worker, so only a few begin at a time, in order.
    fn has_turn(&self, id: JobId) -> bool {
        let takes_turns = |job: &JobEntry| {
            job.phase == JobPhase::Running && job.job.method == Method::PruneThenForward
        };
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
            job.job.span().overlaps(span)
                && !job.dataflow.has_given_up()
                && job.may_want_summaries()
        })
    }

    fn cuts_within(&self, span: Span) -> impl Iterator<Item = InstructionCount> {
        self.jobs.values().flat_map(move |job| job.dataflow.cuts_within(span))
    }

    /// For a job whose task or replay has ended with `error` once too often.
    fn fail_or_hold_job(&mut self, id: JobId, failure: Failure, error: &TaskError) {
        let Failure::OverBudget(reason) = failure else { return self.fail_job(id, failure) };
        let lacking =
            if *error == TaskError::OutOfMemory { Resource::Memory } else { Resource::Disk };
        let job = self.jobs.get_mut(&id).expect("it is listed");
        job.must_plan = true;
        // Summaries need less memory, and take any number of seeds.
        if job.dataflow.uses_blocks() && !job.has_filled_disks {
            return self.give_up_blocks(id);
        }
        job.has_filled_disks |= matches!(lacking, Resource::Disk);
        let may_change = job.choice.is_none_or(|choice| !choice.is_final(&job.job));
        if may_change && job.has_filled_disks && job.job.can_use_blocks() {
            // It turns to blocks when it is next planned.
        } else if let Err(failure) = job.hold(lacking, reason, &self.workers) {
            self.fail_job(id, failure);
        }
    }

    /// A link that fails stores no verdict on its graph, since other workers might have made it.
    fn fail_job(&mut self, id: JobId, failure: Failure) {
        self.end_job(id, failure.clone(), Event::Failed { failure });
    }

    fn end_job(&mut self, id: JobId, failure: Failure, event: Event) {
        let job = self.jobs.get_mut(&id).expect("it is listed");
        job.dataflow.stop(&mut self.workers);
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
            let mut job = self.jobs.remove(&id).expect("it is listed");
            job.dataflow.stop(&mut self.workers);
            if !job.scout_cpu.is_zero() {
                context.scouting_costs.add(self.series, job.scout_cpu);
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
            if job.phase == JobPhase::Running && job.job.span().overlaps(span) {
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
        !self.only_scouts() && !self.dataflow.uses_blocks()
    }

    fn only_scouts(&self) -> bool {
        self.choice.is_some_and(|choice| choice.uses_scouts() && !choice.uses_summaries())
    }

    /// The least is served first.
    fn place(&self) -> (u32, u64) {
        (self.standing.level, self.standing.ticket)
    }

    fn order(&self, id: JobId, worker: NodeId, holders: &[NodeId], now: Tick) -> JobOrder {
        let admission = if self.awaits_admission() { Admission::Ask } else { Admission::Granted };
        let has_client = self.clients.values().any(|it| now.since(it.heard_at) < SUSPECT_AFTER);
        let is_kept_there = |waypoint: &Waypoint| {
            holders.contains(&worker) || waypoint.files().any(|file| file.node == worker)
        };
        let waypoint = self.waypoint.as_ref().filter(|it| has_client && is_kept_there(it)).cloned();
        JobOrder {
            id,
            job: Some(self.job.clone()),
            standing: self.standing,
            has_client,
            admission,
            waypoint,
        }
    }
}
